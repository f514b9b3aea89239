"""Spoilers of a record in which every validator and bank changes its key."""

from .registry import caught_by

NEW_KEYS = "new-keys"


@caught_by(REPLACED := "every_key_is_replaced_and_its_successor_used", NEW_KEYS)
def a_new_key_never_votes(h):
    h.network.later_keys[9 << 16] = bytes(32)
    h.network.retirements[9 << 16] = 2**53


@caught_by(REPLACED, NEW_KEYS)
def an_old_key_is_not_retired(h):
    del h.network.retirements[1 << 16 | 3]


@caught_by(REPLACED, NEW_KEYS)
def a_bank_goes_on_with_its_old_key(h):
    h.confirmed = {id: payment for id, payment in h.confirmed.items() if not payment.allowance.term}


@caught_by("no_yes_is_by_a_key_that_was_retired_for_it", NEW_KEYS)
def a_retirement_is_backdated(h):
    h.network.retirements[1 << 16 | 5] = h.events["started"][0]["at"]


@caught_by(ENOUGH := "the_founding_file_is_enough_to_pay_and_to_verify", NEW_KEYS)
def a_new_key_is_not_fetched(h):
    h.commands("founding file")[-1]["code"] = 1


@caught_by(ENOUGH, NEW_KEYS)
def no_receipt_is_verified(h):
    h.events["command"] = [command for command in h.events["command"] if "receipt" not in command]
