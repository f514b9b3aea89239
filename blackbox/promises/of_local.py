"""Which promises a scenario of `local` puts to the test, and which its findings break."""

from ..check import CHECKS, SLOW
from .results import Result

EVERY_RECORD = "B1 B2 B3 B4 B5 B6 B8 B11 D1 D2 D5 D6 D7 D8 D12 D23 D24 D25 D26 D27 D29 D32 D43 D47 E1 E3"
SPLITS = "D3 D33 D35 D37 D38 E2"
TRIED = {
    "amendments": "D44",
    "backups": "D35 D36 D37 E2",
    "bad-disks": "B13 B21 D17 D18 D45",
    "chance": "B18 B19 D3 D28 D33 D34 D35 D36 D37 E2",
    "checkouts": "D30 D33 D34",
    "clock-steps": "D14",
    "clocks-and-cuts": "B7 B10 D10 D13 D14",
    "crashes": "B7 B10 B18 D13 D15 D16",
    "delivery": "B18 D32",
    "disks": "B19 B20 D10 D11 D15 D20 D21 D28",
    "floods": "D41",
    "forgetting": "D4 D9 D17 D19",
    "hole-fills": "D42",
    "holes": "D42",
    "liars": "B9 B16",
    "lost-history": "B13 B21 D19 D21",
    "mirrors": "D18 D28",
    "one-forgets": "D9 D13",
    "orders": "B19 D28 E2 E4",
    "overload": "D40",
    "sdk": "D3 D35 D36 D38 D39 E2",
    "splits": SPLITS,
    "splits-and-crashes": f"{SPLITS} B18 B19 E4",
    "splits-and-liars": f"{SPLITS} B9",
    "splits-and-turncoat": f"{SPLITS} E4",
    "strangers": "D45 D46",
    "upgrade": "D16 D18",
    "validator-lines": "B18 D10",
    "witness-lines": "B18 D10",
    "wallets": "D3 D35 D36 D38 D39 E2",
}

# What a check's finding breaks: by its name, or else by what it is registered under.
# It breaks the first of these promises, and those of the others that the scenario tries.
BY_NAME = {
    "every_proof_holds_and_answers_the_question": "B1 D5",
    "nobody_confirms_without_a_quorum": "B1",
    "a_packed_receipt_proves_the_same_payment": "B1 D5",
    "every_timestamp_lies_in_every_range": "B3",
    "a_reader_only_narrows": "B2 B3",
    "an_archive_takes_nothing_back": "B2 B19 D21",
    "everyone_ends_with_every_confirmed_payment": "B2 B20 D9 D19 D20",
    "liars_keep_timestamps_among_the_honest_ones": "B16",
    "readers_finish_what_a_payer_abandons": "D8",
    "past_perfect_keeps_up": "B14 D9",
    "every_honest_payment_confirms": "B7 D7",
    "everything_comes_back_and_the_recording_ends": "B18 D16",
    "everything_comes_back_and_ends_in_the_time_allowed": "B18 D16",
    "a_returning_validator_votes_again": "D15",
    "a_validator_is_back_ten_seconds_after_its_start": "D15",
    "a_payment_takes_a_second_from_when_the_amendments_allow_it": "B6 D44",
    "a_wallets_payment_takes_a_second_at_most": "B6 D39",
    "no_clock_leap_is_followed_alone": "D14",
    "a_few_wrong_clocks_cannot_move_a_timestamp": "D14",
    "a_right_clock_gives_true_times": "D14",
    "a_small_step_forward_shows_and_a_leap_raises_the_alarm": "D14",
    "a_full_disk_stops_the_writing": "D17",
    "a_failed_write_stops_the_node": "D17",
    "evidence_verifies_and_names_only_liars": "B9 D12",
    "whoever_forks_is_caught": "B9",
    "a_second_copy_and_a_forgetful_validator_stop": "D11 B19",
    "an_archive_jumps_only_when_told_and_says_so": "D21",
    "an_archives_horizon_covers_what_it_lacks_and_no_liar_sets_it": "D21",
    "a_late_reader_starts_where_it_was_asked_to": "D9",
    "true_receipts_and_statements_are_accepted": "D5 D26 D47",
    "spoiled_files_are_refused": "D5 D24 D26 D47",
    "no_money_is_confirmed_twice": "D1",
    "nothing_is_stamped_below_a_floor": "D1",
    "nothing_hopeless_is_confirmed": "D2",
    "nothing_is_stamped_on_an_added_banks_forged_allowance": "D2 D44",
    "nothing_is_both_dead_and_confirmed": "D6",
    "a_bank_mints_nothing": "D27",
    "a_payment_sent_again_gets_its_receipt": "D4",
    "a_wallet_sends_nothing_that_it_could_not_save": "D35",
    "a_wallet_ends_with_its_funds_less_what_it_paid": "E2 D36 D38",
    "a_wallets_proofs_hold_and_a_release_is_of_nothing_paid": "D6 D38",
    "pay_backs_go_to_the_payer_and_never_exceed_the_payment": "D34",
    "a_refund_that_succeeds_is_confirmed_and_some_are_refused": "D34",
    "a_wallet_calls_nothing_paid_or_dead_that_is_not": "D6",
    "a_wallet_signs_nothing_as_a_lone_copy_or_on_a_false_allowance": "D37",
    "a_misled_wallet_knows_its_payments_and_pays_again": "D35 D36",
    "a_cancel_says_who_won": "D38",
    "a_wallet_cancels_no_live_payment_unasked": "D38",
    "a_wallet_among_liars_alone_concludes_nothing": "D39",
    "the_liars_were_heard": "D39",
    "a_till_misses_nothing_and_a_restored_wallet_pays": "D32 D36",
    "received_money_can_be_spent_within_a_second": "D29",
    "a_payment_to_an_account_that_is_not_open_goes_back": "D30",
    "a_posted_receipt_brings_a_lost_payment_back_once": "D22 D31",
    "a_bank_that_may_lack_credits_says_so": "D21",
    "a_bank_takes_nothing_back": "B19 D21 D28",
    "a_bank_comes_back_from_its_mirror_alone": "D28",
    "one_copy_of_a_banks_journal_is_enough": "D18 D28",
    "a_damaged_entry_is_mended_or_else_named": "D18",
    "a_damaged_archive_gives_a_true_receipt_or_none": "D18",
    "an_archive_destroys_nothing_that_follows_damage": "B21 D18",
    "archives_that_are_whole_together_each_become_whole": "D18 D20",
    "an_archive_takes_true_receipts_and_no_others": "D22",
    "validators_never_call_each_other": "B13",
    "a_malformed_frame_gets_a_farewell_and_nothing_else": "D41 D43",
    "every_node_stops_cleanly_on_sigterm": "D16",
}
BY_LABEL = {
    "E1": "E1",
    "E2": "E2",
    "E3": "E3",
    "E4": "E4",
    "E5": "E5",
    "P1": "B2",
    "P2": "B4",
    "P3": "B5",
    "P4": "B6",
    "P5": "B8 D10",
    "P6": "B10 D13",
    "P7": "B11 D24",
    "P8": "D3 D37",
    "amendments": "D44",
    "archive": "D23",
    "bank": "D27",
    "errors": "D43",
    "floods": "D41",
    "holes": "D42",
    "links": "D45",
    "operations": "D46",
    "overload": "D40",
    "pruning": "B21 D19",
    "requests": "D33",
    "secrets": "D45",
    "settlement": "D25",
    "wallet": "D32",
}
# In these scenarios the second is a promise of its own.
ABOUT_THE_SECOND = {"floods": "D41"}


def unearned(excused: dict[str, list[str]]):
    """The cases that `check` excuses, and no premise does."""
    # X9. The recorder's own customers speak only to gateways, so they cannot reach the validators.
    yield "B6", "no gateway was sound", [c for c in excused["P4 no_gateway_was_sound"] if not c.startswith("a payment")]
    # X5. Only one reader chooses its start.
    late = excused["P1 a_reader_started_late"]
    yield "B2", "a reader of the whole log started late", [c for c in late if not c.startswith("reader-late")]


def result(name: str, verdict: dict) -> Result:
    scenario = name.partition("/")[2].removeprefix("closed-")
    found = Result(name, f"{EVERY_RECORD} {TRIED.get(scenario, '')}".split() + ["E5"] * ("/closed-" in name))
    for check, cases in verdict["findings"].items():
        named = BY_NAME.get(check, BY_LABEL.get(CHECKS[check].promise, "")).split()
        promises = named[:1] + [promise for promise in named[1:] if promise in found.tried]
        promises += ABOUT_THE_SECOND.get(scenario, "").split() * ("B6" in promises)
        if cases:
            found.fail(promises, f"{check}: {len(cases)}, such as {cases[0]}", CHECKS[check].failure == SLOW)
    for promise, what, cases in unearned(verdict["excused"]):
        if cases:
            found.fail([promise], f"{what}: {len(cases)}, such as {cases[0]}")
    if verdict["findings"]["everything_comes_back_and_the_recording_ends"]:
        found.flaw = "the recording is not whole"
    return found
