//! Real distances on one machine: depots behind a cellular link, and hubs some way from the control room.
//!
//! Packets between the tiers are routed into a TUN device, held, and handed back to the kernel. So TCP meets the delay and
//! the loss itself, which it would not behind a proxy, and no `netem` is needed, which many kernels lack. A packet is
//! counted and cut as usual: once as it is sent, and once as it arrives.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::clock::now;
use super::firewall::run;

/// Where `tiertrack up --spread` puts each tier.
const ROOTS: &str = "127.1.0.0/16";
const HUBS: &str = "127.2.0.0/16";
const DEPOTS: &str = "127.3.0.0/16";
const MTU: u16 = 1500;
/// A line that falls this far behind is an outage that nobody planned. It says so, and again each time that doubles.
const LATE: Duration = Duration::from_millis(250);

/// The same each way. Jitter is drawn for each packet, so packets can pass one another.
#[derive(Clone, Copy)]
struct Line {
    name: &'static str,
    ends: [&'static str; 2],
    delay_us: (u64, u64),
    loss: f64,
}

/// Round trips of 135 to 165 ms, and of 20 ms.
const LINES: [Line; 2] = [
    Line { name: "cellular", ends: [DEPOTS, HUBS], delay_us: (67_500, 82_500), loss: 0.01 },
    Line { name: "backbone", ends: [HUBS, ROOTS], delay_us: (10_000, 10_000), loss: 0.0 },
];

/// Call inside the lab's namespace. The lines last as long as this process.
pub fn lay(seed: u64) -> Result<()> {
    // Local addresses are looked up first, unless that rule is moved.
    run("ip", "-batch -", "rule add pref 1000 lookup local\nrule del pref 0\n")?;
    for (line, table) in LINES.into_iter().zip(100..) {
        let Line { name, ends: [lower, upper], .. } = line;
        let device = DeviceBuilder::new().name(name).mtu(MTU).build_sync().context("making a TUN device")?;
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
            for interface in [name, "all"] {
                std::fs::write(format!("/proc/sys/net/ipv4/conf/{interface}/{setting}"), value)?;
            }
        }
        let script = format!(
            "link set {name} up txqueuelen 10000 gso_max_size {MTU} gso_max_segs 1
             route add default dev {name} table {table}
             rule add pref {table} iif lo from {lower} to {upper} lookup {table}
             rule add pref {table} iif lo from {upper} to {lower} lookup {table}\n"
        );
        run("ip", "-batch -", &script)?;

        let (device, (hold, held)) = (Arc::new(device), mpsc::channel());
        let (far_end, dice) = (device.clone(), fastrand::Rng::with_seed(seed ^ table));
        spawn_ahead_of_nodes(move || line.take_in(&device, dice, &hold));
        spawn_ahead_of_nodes(move || deliver(&far_end, &held));
    }
    Ok(())
}

/// A real line does not slow down because the machines at its ends are busy. This one is a single thread among thousands,
/// so it goes first if it may. Linux keeps a priority for each thread, and the nodes do not inherit this one.
fn spawn_ahead_of_nodes(work: impl FnOnce() + Send + 'static) {
    std::thread::spawn(|| {
        rustix::process::setpriority_process(None, -20).ok();
        work();
    });
}

/// A packet, and when it arrives. TCP's windows bound how many there are.
type Held = Reverse<(Instant, Vec<u8>)>;

impl Line {
    fn take_in(self, device: &SyncDevice, mut dice: fastrand::Rng, hold: &mpsc::Sender<Held>) {
        let mut packet = [0; MTU as usize];
        while let Ok(length) = device.recv(&mut packet) {
            if dice.f64() >= self.loss {
                let due = Instant::now() + Duration::from_micros(dice.u64(self.delay_us.0..=self.delay_us.1));
                hold.send(Reverse((due, packet[..length].to_vec()))).ok();
            }
        }
    }
}

fn deliver(device: &SyncDevice, held: &mpsc::Receiver<Held>) {
    let mut under_way = BinaryHeap::<Held>::new();
    let mut worst = LATE;
    loop {
        let wait = under_way.peek().map_or(Duration::MAX, |next| next.0.0.saturating_duration_since(Instant::now()));
        if wait.is_zero() {
            let Some(Reverse((due, packet))) = under_way.pop() else { continue };
            if due.elapsed() > worst {
                eprintln!("at {}: this machine is too busy, and a packet is {:.1?} late", now(), due.elapsed());
                worst *= 2;
            }
            device.send(&packet).ok();
            continue;
        }
        match held.recv_timeout(wait) {
            Ok(packet) => under_way.push(packet),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
    }
}
