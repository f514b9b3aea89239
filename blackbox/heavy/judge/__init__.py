"""Judges a record against docs/promise-list.md. It allows only the premises there.

Each check is given `seen`, the verdict so far, and adds to it.
"""

from ..record import Record
from . import books, claims, endings, limits, logs, payments, readers, shops
from .verdict import Verdict

# In this order, since each may use what those before it have gathered.
CHECKS = (
    payments.read_fleet,
    payments.read_own,
    payments.read_audit,
    readers.judge_readers,
    payments.ranges,
    limits.speed,
    endings.every_payment_ends,
    endings.deadlines_hold,
    logs.signed_logs,
    logs.audits,
    books.money,
    books.unopened,
    books.banks,
    books.archives,
    books.hidden,
    shops.bills_and_requests,
    claims.outcomes,
    claims.wallets,
    claims.limits,
    limits.memory,
)


def judge(record: Record) -> Verdict:
    """The network must still be running, since some checks ask it."""
    verdict = Verdict(record)
    for check in CHECKS:
        check(verdict)
    verdict.fail("B18", "a node ended by itself", record.net.crashes)
    verdict.fail("B18", "not ready at the end", record.not_ready)
    return verdict
