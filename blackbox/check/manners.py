"""Bad input, pinned keys, secrets, and whom validators talk to."""

from ..journal import indexes
from .history import History
from .registry import check


@check("D43")
def nonsense_gets_an_error_that_says_not_to_retry(h: History):
    if not h.events["nonsense"]:
        yield "no nonsense was sent"
    for event in h.events["nonsense"]:
        body = event["body"] if isinstance(event["body"], dict) else {}
        typed = isinstance(body.get("code"), str) and body.get("status") == event["status"]
        if event["status"] // 100 != 4 or not typed or body.get("retry") is not False:
            yield f"{event['request']} got {event['status']} {event['body']}"[:400]


@check("D45")
def a_link_reaches_only_the_pinned_key(h: History):
    for command in h.commands("other keys"):
        if command["code"] != 1 or "key" not in command["error"]:
            yield f"{' '.join(command['arguments'])} with other link keys: {command['code']} {command['error']}"


@check("D45")
def no_secret_is_in_any_log_or_answer(h: History):
    for event in h.events["secrets"]:
        yield from event["leaks"] if event["secrets"] else ["no secret was looked for"]


@check("B13")
def validators_never_call_each_other(h: History):
    yield from {f"a validator called {event['address']}" for event in h.events["tripped"]}


@check("D41 D43")
def a_malformed_frame_gets_a_farewell_and_nothing_else(h: History):
    """A sound one must be answered, or the checker's own link might be at fault."""
    if h.has("frames") and not h.events["frame"]:
        yield "no frame was sent"
    for event in h.events["frame"]:
        if event["sound"]:
            good = event["frames"] and not event["farewell"]
        else:  # A validator may have welcomed it first.
            good = event["closed"] and event["frames"] <= event["greeted"] and (event["farewell"] or [1])[0] == 0
        if not good:
            yield f"{event['node']} was sent {event['what']}: {event}"[:400]


@check("D45")
def a_witness_and_a_gateway_are_known_by_their_keys(h: History):
    for event in h.events["witness called"]:
        if event["frames"] or not event["closed"]:
            yield f"{event['nodes']} talked to a caller with {event['whose']} key"
    for event in h.events["other witness"]:
        if " 503 " not in event["answer"] or "witness" not in event["answer"]:
            yield f"{event['nodes']}, with another key for its witness, says {event['answer']}"
    yield from (
        f"a wallet paid by gateways with other keys: {c['lines']}"
        for c in h.commands("other gateways")
        if not c["code"]
    )


@check("D16")
def every_node_stops_cleanly_on_sigterm(h: History):
    """Within 10 s. That it lost nothing is for the other checks."""
    yield from (f"{e['nodes']} ended with {e['code']}" for e in h.events["terminated"] if e["code"] != 0)


@check("D46")
def status_names_what_is_down_and_fails_without_a_quorum(h: History):
    """Without a quorum, other nodes than the dead may rightly say that they are not ready."""
    for event in h.events["health"]:
        down, named = set(event["down"]), set(event["not_ready"])
        stalled = h.quorum.n - len(indexes(event["down"], "validator")) < h.quorum.alpha
        if event["code"] != stalled or not (down <= named if stalled else down == named):
            yield f"with {sorted(down)} down, it names {sorted(named)} and exits with {event['code']}"


@check("B18 D16 D41")
def nothing_panics(h: History):
    yield from (f"{event['name']}: {event['said']}" for event in h.events["panic"])
