# One refused filter stopped all of a depot's MQTT readings

**Found by** an outside test of brokers.

**How it showed.** A mapping for another site was added. The broker refused its filter as RabbitMQ does: it failed all later ones in the packet too, and hung up. The depot took nothing more, and blamed `readings/#`.

**Cause.** All filters went in one packet, refusals were forgotten with the connection, and the refusal of one of the depot's own filters ended the session.

**Fix.** Each filter has a packet of its own. A refusal outlasts the connection that it ends, and the filter is asked for again after ten minutes (`mqtt/refusals.rs`). Four more of the kind went with it:

- A broker that hangs up with no answer is taken to refuse a filter once it has done so three times in a row on the same one.
- A broker that allows a mapping's topics and not `readings/#` now costs only that filter.
- Such a hang-up no longer counts towards `shared_session`.
- Packets that were read together with a reset were thrown away, messages at QoS 0 and refusals among them.

At first a refusal excused every hang-up for 10 s, which would have hidden a copy of the depot wherever a filter is refused. It now excuses one.

To try each filter first on a second connection would spare the session. But a broker's rules may go by the client's name, so that would prove nothing.

**Cost.** At a broker that hangs up, the depot is away for a second every ten minutes, until the fleet or the broker is mended.

**Tests.** `a_broker_that_hangs_up_after_each_refusal_costs_only_the_filters_that_it_refuses` and `a_refused_filter_costs_no_other_however_the_broker_refuses_and_is_asked_for_again_later`. Both play the broker. None has run against RabbitMQ.
