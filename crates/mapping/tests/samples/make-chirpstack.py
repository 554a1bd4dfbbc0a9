#!/usr/bin/env python3
"""Writes chirpstack.json with ChirpStack's own message types. Needs `pip install chirpstack-api`."""
import json
import pathlib

from chirpstack_api import integration
from google.protobuf.json_format import MessageToDict


def event(kind, time="2026-01-05T03:00:00.123456789Z", **fields):
    message = kind(deduplication_id="3ac7e3c4-4401-4b8d-9386-a5c902f9202d", **fields)
    message.time.FromJsonString(time)
    message.device_info.application_id = "17c82e96-be03-4f38-aef3-f83d48582d97"
    message.device_info.device_name = "freezer7"
    message.device_info.dev_eui = "0101010101010101"
    return message


def uplink(decoded, **fields):
    message = event(integration.UplinkEvent, dev_addr="00189440", f_cnt=10, f_port=2, data=b"\xcb\xf6\xf8\xb2", **fields)
    message.rx_info.add(gateway_id="0016c001f153a14c", rssi=-36, snr=10.5)
    message.tx_info.frequency = 867100000
    message.object.update(decoded)
    return message


events = {
    "up": uplink({"temperature": -18.7, "humidity": 41, "door": False, "BatV": 3.06, "Work_mode": "IIC"}),
    "up_without_codec": uplink({}),
    "join": event(integration.JoinEvent, dev_addr="00189440"),
    "status": event(integration.StatusEvent, margin=6, battery_level=75.0),
    "ack": event(integration.AckEvent, acknowledged=True, f_cnt_down=3),
}
text = json.dumps({name: MessageToDict(message) for name, message in events.items()}, indent=1, sort_keys=True)
pathlib.Path(__file__).with_name("chirpstack.json").write_text(text + "\n")
