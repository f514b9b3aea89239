"""Bad input, pinned keys, secrets, and whom validators talk to."""

from .history import History
from .registry import check


@check("errors")
def nonsense_gets_an_error_that_says_not_to_retry(h: History):
    if not h.events["nonsense"]:
        yield "no nonsense was sent"
    for event in h.events["nonsense"]:
        body = event["body"] if isinstance(event["body"], dict) else {}
        typed = isinstance(body.get("code"), str) and body.get("status") == event["status"]
        if event["status"] // 100 != 4 or not typed or body.get("retry") is not False:
            yield f"{event['request']} got {event['status']} {event['body']}"[:400]


@check("links")
def a_link_reaches_only_the_pinned_key(h: History):
    for command in h.commands("other keys"):
        if command["code"] != 1 or "key" not in command["error"]:
            yield f"{' '.join(command['arguments'])} with other link keys: {command['code']} {command['error']}"


@check("secrets")
def no_secret_is_in_any_log_or_answer(h: History):
    for event in h.events["secrets"]:
        yield from event["leaks"] if event["secrets"] else ["no secret was looked for"]


@check("links")
def validators_never_call_each_other(h: History):
    yield from {f"a validator called {event['address']}" for event in h.events["tripped"]}
