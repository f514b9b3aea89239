"""E5: what a closed network shows to those who have no pass for it."""

import base64
import contextlib
import json
import re
from collections.abc import Iterator
from typing import Any

from ..journal import SECOND
from ..protocol.wire import integer
from ..record.outsiders import FIRST_SALARY, FUNDS, NO_ANSWER, OLD_KEY, PAYEE
from .history import History
from .liveness import no_archive
from .registry import SLOW, STUCK, check

STRANGERS_READER = "reader-stranger"
STREAMS_END_WITHIN = 30 * SECOND
NUMBER = re.compile(rb"(?<![\w.])\d+(?:\.\d+)?(?:e\+?\d+)?(?![\w.])")


class Secrets:
    """Of the employer's payments."""

    def __init__(self, h: History) -> None:
        self.names: dict[bytes, str] = {}
        for sent in h.events["sent"]:
            if (p := sent["payment"]).reference.startswith(b"salary-"):
                raw = {"payer": p.payer.key, "payee": p.payee.key, "reference": p.reference, "salt": p.salt}
                raw |= {"allowance": p.allowance.signature, "signature": p.signature, "limit": integer(p.limit)}
                self.names |= {form: name for name, it in raw.items() for form in (it, it.hex().encode())}
                self.names |= {str(p.payer).encode(): "payer", str(p.payee).encode(): "payee"}
        self.names[integer(FIRST_SALARY)] = "amount"
        self.pattern = re.compile(b"|".join(map(re.escape, self.names)))

    def found_in(self, content: bytes) -> set[str]:
        """Raw, in hex, in any base64 within it, or as a number that only the salary's sums reach."""
        found = {self.names[form] for form in self.pattern.findall(content)}
        numbers = NUMBER.findall(re.sub(rb"\w+_bytes \S+", b"", content))
        found |= {"amount" for number in numbers if FIRST_SALARY / 2 < float(number) < 2 * FUNDS}
        for word in re.findall(rb'"([A-Za-z0-9+/]{16,}={0,2})"', content):
            with contextlib.suppress(ValueError):
                found |= self.found_in(base64.b64decode(word))
        return found

    def shown_by(self, answer: dict[str, Any]) -> set[str]:
        """What the visitor has itself sent does not count."""
        return self.found_in(base64.b64decode(answer["content"])) - self.found_in(base64.b64decode(answer["request"]))


@check("E5")
def an_outsider_is_shown_no_terms(h: History) -> Iterator[str]:
    secrets, leaks = Secrets(h), set()
    for event in (event for event in h.events["outsider"] if event["visitor"] != PAYEE):
        answer = event["answers"][0]
        is_given_a_pass = event["route"].startswith("POST /v1/accounts/{account}/pass") and answer["status"] == 200
        if shown := secrets.shown_by(answer) | ({"pass"} if is_given_a_pass else set()):
            leaks.add(f"{event['route']} shows {event['visitor']} the {', '.join(sorted(shown))}")
    yield from sorted(leaks)
    for command in h.commands("as a stranger"):
        if shown := secrets.found_in(json.dumps(command["lines"]).encode()):
            yield f"a stranger's audit shows the {sorted(shown)}"
    if shown := secrets.found_in(json.dumps(h.readers.get(STRANGERS_READER)).encode()):
        yield f"a stranger's reader shows the {sorted(shown)}"


@check("E5")
def a_refusal_does_not_tell_whether_an_account_exists(h: History) -> Iterator[str]:
    """A replaced key knows that it does. A server that is down or behind answers nothing or 503."""
    for event in (event for event in h.events["outsider"] if event["visitor"] not in (PAYEE, OLD_KEY)):
        answers = {(answer["status"], base64.b64decode(answer["content"])) for answer in event["answers"]}
        if len(answers) > 1 and not {status for status, _ in answers} & NO_ANSWER:
            yield f"{event['route']} gives {event['visitor']} {sorted(answers)}"[:600]


@check("E5 D64", SLOW)
def a_revoked_pass_loses_its_streams_in_thirty_seconds(h: History) -> Iterator[str]:
    """A delivery node has to ask an archive."""
    for revoked in h.events["passes revoked"]:
        due = revoked["at"] + STREAMS_END_WITHIN + SECOND
        due += STREAMS_END_WITHIN * any(start <= due and revoked["at"] <= end for start, end in no_archive(h))
        due = max([due, *(f.end + SECOND for f in h.faults if f.kind == "pause" and f.start <= due)])
        for stream in h.events["old stream"]:
            if stream["last"] > due:
                yield f"{stream['url']} was open {(stream['last'] - revoked['at']) // SECOND} s after the new key"


@check("E5 D64")
def a_revoked_pass_opens_no_stream(h: History) -> Iterator[str]:
    for revoked in h.events["passes revoked"]:
        yield from (f"{e['url']} took it at {e['asked']}" for e in h.events["old stream"] if e["asked"] > revoked["at"])


@check("E5")
def a_stranger_rebuilds_the_auditors_order(h: History) -> Iterator[str]:
    """Its reader is held to all that the others are. Like an auditor, it may meet the other side of a fork."""
    auditors = {line.get("public_digest") for command in h.commands("audit") for line in command["lines"]}
    for command in h.commands("as a stranger"):
        if any(f"validator {forker}" in command["error"] for forker in h.validators_in("equivocate")):
            continue
        if command["code"] or {line.get("public_digest") for line in command["lines"]} != auditors:
            yield f"{command['arguments']} gives {command['lines']} {command['error']}, and not {auditors}"[:600]


@check("E5", STUCK)
def the_outsiders_were_answered_and_the_payee_sees_its_salary(h: History) -> Iterator[str]:
    """Otherwise finding nothing would show nothing."""
    if not h.network.is_closed:
        return
    secrets, answered = Secrets(h), [e for e in h.events["outsider"] if e["answers"][0]["status"] not in NO_ANSWER]
    seen = {name for e in answered if e["visitor"] == PAYEE for name in secrets.shown_by(e["answers"][0])}
    if missed := set(secrets.names.values()) - seen:
        yield f"the payee was never shown the {sorted(missed)}"
    routes = {event["route"] for event in h.events["outsider"] if not event["route"].startswith("nothing")}
    members_only = {f"{name} on a link to archives" for name in ("Confirmed", "Parcels")}
    if unanswered := routes - members_only - {event["route"] for event in answered if event["visitor"] != PAYEE}:
        yield f"no outsider had an answer from {sorted(unanswered)}"
    asked = {(e["visitor"], e["route"]) for e in h.events["outsider"] if "on a link" not in e["route"]}
    for visitor, route in sorted(asked - {(event["visitor"], event["route"]) for event in answered}):
        yield f"{visitor} had no answer from {route}"
    if not (h.events["old stream"] and h.commands("as a stranger") and STRANGERS_READER in h.readers):
        yield "no stream was open when the key was replaced, or no stranger followed and audited"
