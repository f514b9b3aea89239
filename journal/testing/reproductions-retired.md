# Retiring the reproductions

**The problem.** `reproductions/` had 258 scripts on ten rigs of their own. CI ran none, and most signed payments of format 1, so they could no longer set up their faults.
They were last in commit `9fee64bb`. Entries in [the bugs](../bugs) still name them, and this table says where each story is now.

| Option | Result |
|---|---|
| Port every script | Not done. Most bugs had been given an ordinary test with their fix, and a second copy would have to follow every change of format. |
| Delete them all | 30 stories had no test that was as strict, among them the only ones that follow an operator's procedures under load. |
| Read each beside its test, and port only what is not covered | Chosen. The ports are [stories](../../blackbox/stories) on the light runs' rig, or rows among the black box's scenarios. |

Each script's description was read, and then the first test in its row: all of a short one, and the start and end of a long one, but not the helpers that it calls. Further tests were matched by name, or by the bug's entry.
The verdicts are model-labelled. [A second reading](review-of-changed-tests.md#the-retired-reproductions) of 32 rows found six tests narrower than their scripts.
A third reading took every other row that had said `test`, `counted` or `gone`. It set each script's description beside the whole of its tests, but not their helpers, and for `counted` and `gone` beside their names.
Cases were restored in this order: those that could lose money or give a wrong answer, those that a stranger or a customer can cause, and those that need one liar.
A fourth reading set each of the 21 `counted` scripts' descriptions beside the whole of its tests. For 15 the test sets up the case and bounds its cost. One test did not have its script's case at all, and two had only a helper function, so those three became stories.
The rows of the other three say what is left out. Of the 23 `narrower` scripts, 20 became stories too.
The restored stories all held. They were not run on the programs that had the bugs, which are of format 1, so they have not been seen to fail.

| Verdict | Scripts | Meaning |
|---|---|---|
| test | 126 | That test sets up the same case and asserts the same outcome. It may use scripted peers or a simulated disk where the script had processes. |
| narrower | 3 | The test covers the fix, and leaves out the part of the script that the row names. |
| counted | 18 | The script measured a real process's time or memory under attack. The test sets up that attack on the part that was at fault, and bounds its work, bytes or virtual time. **It would miss a new cost in another part.** |
| ported | 30 | The same faults, workload and limits on time and memory, unless a note says otherwise. Waits that only tell late from never are now two minutes. Scripts' `--control` cases are dropped. |
| restored | 62 | Its test was narrower or only counted, so a story now runs the case with real processes, under the script's limits on time, memory and disk. Waits that only tell late from never are two minutes. |
| gone | 12 | The mechanism that is named no longer exists. The test shows what happens in its place. |
| moved | 7 | These time the lab on pinned cores, and are in [bench/overload](../../bench/overload), on their own small rig. Only `splitting-gateway` changed, to sign format 2. |

A name with a slash is a run of `python3 -m blackbox promises`. One in quotes is a test of the SDK or the explorer. Any other is a Rust test, or a check of the black box.

| Script | Verdict | Now |
|---|---|---|
| archive/takes-back-confirmed | test | `a_verdict_that_needs_a_missing_log_is_not_taken_back`, `an_archive_takes_nothing_back` |
| bank/bank-clock | gone | Journals that a bank's clock dated: `a_bank_whose_clock_is_a_day_off_dates_its_payments_by_the_validators` |
| bank/complete-with-an-account-missing | test | `an_account_that_the_operator_leaves_out_has_no_old_sale_paid_back_and_holds_up_no_other_pay_back` |
| bank/evidence-not-refilled | test | `evidence_and_votes_that_may_become_evidence_outlive_each_archives_disk_in_turn` |
| bank/explorer-withholds-evidence | test | "verifies evidence that an archive holds while it is catching up" |
| bank/fat-records | restored | `stories/a-liar-pads-a-banks-feed`, `padded_records_are_left_out_of_a_feed_or_else_spread_over_small_pages` |
| bank/feed-flood, security/starved-feeds | ported | `stories/feeds-are-flooded` |
| bank/held-pay-back | test | `an_opening_waits_for_a_pay_back_that_is_on_its_way_and_revokes_one_that_it_does_not_know`, `no_payment_is_both_called_credited_and_paid_back_by_any_number_of_processes` |
| bank/journal-filled-by-a-liar | restored | `stories/a-liar-pads-the-journals`, `a_log_that_no_quorum_needs_is_read_at_a_bounded_rate_in_bytes` |
| bank/junk-is-archived, security/unknown-bank-fills-archives | restored | `stories/a-stranger-posts-from-an-unknown-bank`, `of_a_suspended_bank_s_payments_only_the_backlog_is_kept_from_the_validators_and_doubtful_ones_go_apart`. It has the second script's workload. |
| bank/liars-copies, bank/repeated-stamps | restored | `stories/a-liar-votes-for-copies`, `stories/a-liar-repeats-stamps`, `a_double_voters_copies_are_not_gathered_for_each_other_and_its_vote_still_counts`, `a_copy_that_was_set_aside_counts_again_with_a_new_vote_and_not_with_a_repeated_stamp` |
| security/lying-archive-bank-memory | restored | `stories/an-archive-gives-a-bank-a-huge-page`, `a_page_with_more_items_or_bytes_than_an_honest_one_is_not_read` |
| bank/lying-archive-floods-a-bank | counted | `an_extract_that_repeats_stamps_places_and_payments_takes_no_longer_than_to_read`. **Not tried:** a bank that is made to start many such checks. The test has no limit on time or work, so only a hang would fail it. |
| bank/one-archive-stops-a-bank, bank/stranded-payment | restored | `stories/a-moved-bank-is-lied-to`, `a_bank_that_was_moved_needs_one_archive_and_neither_a_gateway_nor_its_operator` |
| bank/padded-history | restored | `stories/liars-pad-a-history`, `liars_fresh_forgeries_do_not_lengthen_a_history` |
| bank/pay-backs-starved | restored | `stories/a-bank-crowds-anothers-pay-backs`, `no_bank_keeps_anothers_payer_from_being_paid_back` |
| bank/receipt-not-refilled | test | `receipts_outlive_the_loss_of_each_archives_disk_in_turn` |
| bank/receipt-of-a-lost-body | test | `a_receipt_is_taken_though_its_bundle_is_lost_and_not_announced_again_if_the_bundle_turns_up` |
| bank/releases-flood | ported | `stories/releases-are-flooded` |
| bank/restored-bank-pays-back, known/bank-recovery-pays-back-sales | test | `a_bank_that_has_lost_both_disks_comes_back_unaided_returns_no_sale_and_repeats_no_order` |
| bank/skipped-pay-back | test | `a_payment_whose_pay_back_was_skipped_is_not_called_credited`, `a_payment_whose_pay_back_was_skipped_neither_goes_back_again_nor_can_be_spent` |
| bank/snapshot-of-a-bank | test | `a_bank_on_a_snapshot_pays_back_nothing_that_it_credited` |
| bank/start-without-disks | test | `a_start_before_the_disks_are_mounted_makes_no_money` |
| bank/verdict-before-sync | test | `no_answer_shows_a_vote_that_a_power_cut_could_take` |
| known/added-bank-needs-an-archive | test | `a_wallet_remembers_an_amendment_and_says_when_no_archive_could_be_asked_for_one` |
| known/bank-restarts-with-no-archive | test | `a_bank_that_restarts_with_no_archive_answers_with_a_horizon_and_is_not_ready` |
| known/default-mirror-shares-the-disk | test | `a_bank_s_mirror_must_be_named_and_on_another_disk` |
| known/init-again-replaces-moved-keys | test | `init_makes_no_key_for_a_role_that_has_moved_to_its_own_machine` |
| known/old-draft-stops-an-added-bank | restored | `stories/a-banks-old-draft-is-completed`, `a_bank_whose_key_has_two_indexes_takes_the_one_in_use_or_asks` |
| known/one-archive-halts-the-network | test | `one_of_three_archives_does_not_hold_up_pruning_and_is_filled_by_the_others` |
| known/one-of-two-archives-returns, validator/full-disk-wedges | restored | `stories/full-disk-is-pruned-by-a-validator`, `a_full_validator_starts_without_writing_and_prunes_once_both_archives_hold_its_log` |
| known/one-part-many-validators | test | `a_member_gets_one_vote_and_no_say_over_the_others_screens` |
| known/paused-signer-stops-a-validator | test | `a_validator_votes_while_a_paused_signer_holds_the_lock` |
| known/rot-in-the-drafts | restored | `stories/the-record-of-drafts-rots`, `a_copy_that_rots_or_cannot_be_read_is_mended_while_both_nodes_run` |
| known/secret-in-config-error | test | `no_error_quotes_a_secret_file_that_was_given_by_mistake` |
| known/signer-outlives-a-witness | test | `a_signer_that_outlives_a_witness_s_disk_leaves_the_draft_on_the_new_one` |
| known/signing-again-forgets-a-draft | test | `a_signed_copy_goes_back_into_an_empty_record_even_if_its_draft_could_not_be_signed_now` |
| known/status-aborts-on-a-long-answer | restored | `stories/commands-outlast-a-closed-pipe-and-a-long-answer`, `a_stranger_s_long_text_is_cut_short` |
| known/status-says-cannot-pay | test | `status_fails_without_any_gateway_or_any_bank_and_not_for_less` |
| known/suspended-bank-second-index | test | `no_draft_lets_a_bank_pay_until_its_index_is_in_effect` |
| known/suspension-locks-a-payer | test | `a_bill_behind_a_suspended_payment_has_that_cancelled_and_is_paid` |
| known/unreadable-drafts-stop-a-validator | test | `a_validator_votes_while_either_copy_cannot_be_opened` |
| known/unwritable-output-aborts, wallet/closed-output-aborts | restored | `stories/commands-outlast-a-closed-pipe-and-a-long-answer`, `a_node_serves_and_a_payment_gets_its_receipt_with_nowhere_to_print` |
| known/witness-never-ready-with-a-rival-draft | test | `a_witness_that_comes_back_with_a_rival_draft_turns_ready_and_the_rival_is_never_signed` |
| known/witness-ready-without-drafts | test | `a_witness_is_not_ready_while_either_disk_lacks_a_later_amendment`, `signing_makes_no_witness_ready` |
| money/better-backup | test | `a_bank_refuses_the_shorter_books_of_another_journal` |
| money/books-ahead-of-the-journal | test | `a_bank_whose_books_are_ahead_of_its_journal_says_what_to_do_and_keeps_them` |
| money/check-with-a-slash | test | `the_check_passes_urls_that_end_in_a_slash` |
| money/damage-is-pruned | test | `an_archive_lets_no_validator_prune_a_bundle_that_it_knows_to_be_damaged` |
| money/full-witness-after-an-amendment | restored | `stories/full-disk-is-pruned-by-a-witness`, `a_validator_starts_with_an_amendment_that_it_or_its_witness_cannot_save` |
| money/hung-archive-raises-no-alert | restored | `stories/hung-disk-of-a-archive`, `an_archive_whose_syncs_do_not_finish_is_not_ready` |
| money/hung-disks-raise-alerts | ported | `stories/hung-disk-of-a-*` |
| money/large-deposit-after-a-restore, wallet/deposit-beyond-the-line | test | `a_deposit_that_was_acknowledged_is_never_refused_whatever_has_filled_the_line_since`, `a_deposit_counts_once_for_its_name_and_never_passes_the_end_of_the_line` |
| money/lost-history | ported | `stories/history-is-skipped-as-documented`, `local/lost-history`. Its third part went with markers. Republishing an amendment is `a_node_gives_an_archive_the_amendment…`. |
| money/old-pay-backs-after-a-hole | test | `pay_backs_that_never_finish_hold_up_neither_another_payers_nor_the_same_payers` |
| money/randomised | ported | `local/chance`. It has no seed. Held payments and a lying archive come from the `backups` and `sdk` stories that it runs. |
| money/recovery | ported | `stories/archives-are-mended-as-documented`, `stories/banks-are-mended-as-documented`. Its other procedures are `local/disks`, `bad-disks`, `mirrors`, `orders`, `backups`, `upgrade`, `clock-steps` and `a_till_whose_takings_are_damaged…`. Tills have no mirror. |
| money/refill-with-a-validator-gone | test | `the_log_of_a_validator_that_is_named_as_gone_is_copied_past_a_hole` |
| money/reopened-request-keeps-duplicate, wallet/reopened-request-returns-nothing | restored | `stories/a-lost-request-is-opened-again-*`, `a_wrong_amount_goes_back_though_the_till_has_forgotten_its_request`, "pays back what named a request that it had lost, though it was killed as it was given that again" |
| money/salvage-awaits-a-validator-that-is-back | test | `a_salvage_that_has_read_ahead_skips_once_the_validator_is_back` |
| money/skip-on-a-backup | test | `a_deposit_under_the_id_of_a_payment_counts_once_with_it` |
| money/skip-one-archive-at-a-time | test | `a_salvage_skips_only_the_bundle_that_a_serving_archive_has_damaged_too` |
| money/skip-with-a-validator-away | test | `the_log_of_a_validator_that_was_away_for_the_skip_is_read_once_it_returns` |
| money/slow-leader-cancels-batch | gone | Batches' leaders: `a_whole_balance_is_spent_in_full_runs_with_no_bank_and_no_archive` |
| money/status-of-a-replaced-bank | test | `a_bank_whose_url_leads_to_another_is_down` |
| money/status-of-a-restored-bank | test | `a_bank_that_refuses_every_question_is_not_called_serving`, `status_says_that_a_bank_which_has_skipped_its_history_waits_for_its_operator_and_whether_it_serves_anyone` |
| overload/courier-timers-starve | moved | `overload/courier-timers-starve` |
| overload/garbage-from-validators | moved | `overload/garbage-from-validators` |
| overload/outage-rebound | moved | `overload/outage-rebound` |
| overload/slow-quorum | moved | `overload/slow-quorum` |
| overload/splitting-gateway | moved | `overload/splitting-gateway` |
| overload/stand-alone-rebound | moved | `overload/stand-alone-rebound` |
| overload/two-hung-gateways | moved | `overload/two-hung-gateways` |
| promises/audit-lacks-handed-in | test | `a_payment_that_only_a_posted_receipt_confirms_is_sent_until_the_logs_confirm_it`, `an_audit_confirms_by_its_receipt_a_payment_that_the_logs_never_will` |
| promises/beside-a-load | ported | `beside/a-load` |
| promises/clients-need-a-gateway | test | `heavy/no-gateway` |
| promises/cut-off-gateways | ported | `stories/cut-off-gateways` |
| promises/disks-in-turn, validator/confirmed-payments-lost | test | `payments_outlive_every_validators_disk_however_large_their_bundles`, `heavy/disks-in-turn` |
| promises/first-status | ported | `stories/first-answers` |
| promises/forkers-votes-stop-resending | test | `a_payment_whose_quorum_needs_a_forker_is_sent_until_the_other_logs_confirm_it` |
| promises/hidden-votes | ported | `heavy/hidden-votes-in-turns` |
| promises/lost-votes | test | `heavy/lost-votes` |
| promises/paid-becomes-undecided | test | `a_backup_gives_the_answers_that_the_lost_run_gave` |
| promises/pay-exits-late, promises/pay-waits | ported | `stories/pay-needs-no-archive-or-gateway` |
| promises/reader-forgets | ported | `heavy/reader-forgets` |
| promises/reader-lacks-history | ported | `heavy/reader-restarts` |
| promises/ready-before-refilled, validator/ready-before-whole | test | `an_empty_or_old_disk_has_the_whole_log_before_anything_is_signed`, `heavy/both-disks-in-turn` |
| promises/rebound | test | `heavy/rebound`, `overload/outage-rebound`. The first has the same faults, at a rate that follows the machine. |
| promises/request-never-ends | restored | `stories/a-request-ends-though-clocks-differ-*`, `a_timely_payment_pays_though_the_till_was_off_and_a_late_one_goes_back` |
| promises/slow-validator | ported | `heavy/slow-validator` |
| promises/snapshot-pays-twice, wallet/snapshot-pays-again | test | `no_bill_passes_the_first_payment_of_a_wallet_that_has_gone_back_in_time` |
| reader/archive-rewinds-a-starting-reader | test | `an_archive_cannot_rewind_a_starting_reader` |
| reader/archive-stalls-lookups | counted | `an_archive_that_dawdles_is_left_for_the_next` |
| reader/liar-stalls-audit-of-a-cut | restored | `stories/a-liar-drips-its-log`, `a_source_that_drips_is_left_for_the_next_with_or_without_a_cut` |
| reader/archive-stalls-settlement | counted | `a_source_that_drips_is_left_for_the_next_with_or_without_a_cut` |
| reader/slow-validator-and-liar-block-settlement | restored | `stories/a-liar-breaks-its-log-beside-a-slow-one` |
| reader/archive-that-hangs-up-paces-a-backlog, reader/slow-archive-paces-a-backlog | counted | `an_archive_that_is_slow_or_hangs_up_is_not_asked_first` |
| reader/audit-disagrees-with-readers | test | `a_vote_on_a_forged_copy_counts_once_a_true_copy_is_stamped` |
| reader/customer-stalls-every-reader, security/lone-bundles | restored | `stories/a-customer-sends-lone-bundles`, `strangers_add_no_more_to_the_log_than_readers_fetch_and_a_single_payment_gets_past_them`, `a_backlog_of_lone_bundles_is_read_as_fast_as_the_other_logs`. It sends each bundle once the last is answered, as the second script did, for the first one's 14 s. |
| reader/first-seal-blocks-archive-audits, reader/liars-unlinked-votes-stop-resending | test | `a_log_counts_whatever_its_first_record_names_as_its_predecessor` |
| reader/five-notices-block-archive-audits | test | `each_statement_takes_a_bounded_number_of_new_notices_until_the_log_counts_again`, `false_loss_notices_hide_no_payment_and_stop_no_archive` |
| reader/forged-copies-stall-an-archive | restored | `stories/a-liar-votes-for-forged-copies`, `a_bundle_of_forged_copies_costs_one_walk_and_not_one_for_each` |
| reader/late-reader-breaks-past-perfect | test | `a_payment_from_before_the_start_is_not_confirmed_below_a_past_perfect_time` |
| reader/liar-bloats-the-books-with-bodies | restored | `stories/a-liar-pads-the-books-with-bodies`, `the_bodies_that_one_log_adds_in_one_extension_are_limited_and_the_next_goes_on` |
| reader/liar-bloats-the-books | restored | `stories/a-liar-pads-the-books-with-records`, `a_log_grows_in_one_extension_by_little_more_than_an_honest_one` |
| reader/liar-exhausts-follow | restored | `stories/a-liar-pads-a-reader`, `small_bundles_keep_no_more_of_a_liars_large_records_than_its_share` |
| reader/liar-makes-audits-quadratic | ported | `votes_cast_one_stamp_at_a_time_cost_little_more_than_any_others`. It judges time, so it is `ignore`d. |
| reader/liar-paces-a-backlog | counted | `a_validator_that_gives_bodies_late_does_not_set_the_pace` |
| reader/liar-pins-a-gigabyte | restored | `stories/a-liar-sends-answers-that-swell`, `a_frame_is_not_decoded_until_there_is_room_for_its_bytes` |
| reader/liar-starves-recovery | counted | `a_liars_payments_hold_up_neither_a_well_voted_one_nor_another_validators`, `a_payment_with_many_votes_goes_before_those_of_liars` |
| reader/liars-saturate-signature-checks | counted | `a_convicted_forgers_bundles_are_hardly_checked_and_hold_back_no_past_perfect_time` |
| reader/long-log-blocks-archive-audits | test | `an_endless_log_does_not_hold_up_the_others` |
| reader/lost-bundles-end-a-log-for-settlement | test | `each_extension_gets_past_more_lost_bodies_even_one_that_fails` |
| reader/lost-payment-is-never-settled | restored | `stories/every-copy-of-a-sales-bundle-rots`, `a_payment_whose_every_body_is_lost_is_listed_asked_about_and_settled_once` |
| reader/reader-forgets-confirmed-payment | test | `a_confirmed_payment_is_never_listed_again_however_little_memory_there_is` |
| reader/restarted-reader-loses-payments | test | `every_log_is_read_from_a_start_that_nobody_can_move` |
| reader/search-omits-a-confirmed-payment | test | `a_contested_cancel_is_listed_at_once_whatever_copy_a_known_forger_votes_for`, `a_payment_that_was_ruled_out_is_listed_once_it_is_confirmed_after_all` |
| security/crowd-around-a-bundle | ported | `stories/crowd-beside-a-payer` |
| security/crowd-delays-a-courier | ported | `stories/crowd-beside-a-courier` |
| security/crowd-fills-the-allowance, security/forger-or-crowd-has-the-payment | counted | `a_crowd_around_a_payment_neither_shuts_out_its_payer_nor_has_it_bundled_twice`, `a_payment_is_not_shed_with_a_forgers_copy_of_it`. **Not tried:** a crowd that awaits undecidable payments. |
| security/forged-amendments | ported | `stories/amendments-are-forged` |
| security/lone-bundles-pay-twice, storage/restore-ignores-horizon, wallet/lagging-archives | restored | `stories/a-backup-meets-*`, `a_restored_wallet_with_a_hole_in_its_line_pays_no_bill_twice_whatever_the_archives_list`, `a_restore_is_not_over_while_a_list_is_short`, `no_run_of_clones_old_copies_and_late_payments_pays_a_bill_twice_or_strands_money` |
| security/oversized-checkpoint | counted | `accounts_that_fill_one_shard_with_holes_leave_it_small_enough_for_the_witness` |
| security/replayed-fat-bundles | restored | `stories/a-customer-replays-from-padded-bundles`, `replays_from_fat_bundles_are_all_confirmed_within_a_bounded_number_of_bytes` |
| security/same-payments-many-origins | ported | `stories/same-payments-from-many-*` |
| security/seats-taken | counted | `a_block_of_addresses_counts_as_one_against_everybody_outside_it` |
| security/unread-pages | ported | `stories/feeds-are-left-unread` |
| storage/another-journal-under-an-index | test | `an_index_is_built_again_under_another_journal_of_the_same_length` |
| storage/archive-started-on-a-fast-clock | restored | `stories/an-archive-starts-a-day-ahead`, `an_archive_that_started_on_a_fast_clock_is_level_once_the_clock_is_corrected` |
| storage/audit-of-no-statements | test | `one_cut_gives_one_digest_from_every_source` |
| storage/bank-copies-whole-together | test | `a_damaged_header_in_one_copy_hides_nothing_that_the_other_has_lost` |
| storage/bank-denies-a-credit | test | `a_bank_denies_no_credit_without_a_horizon_while_it_may_lack_some` |
| storage/busy-bank-ends-no-scrub | restored | `stories/a-busy-banks-mirror-loses-two-files`, `a_round_ends_though_the_log_grows_at_every_step` |
| storage/checkout-shows-expired | test | "the SDK's checkout example: requested, paid, refunded" |
| storage/confirmed-payment-refused-for-good | restored | `stories/a-forgotten-payment-is-sent-again`, `an_overlap_that_nothing_proves_is_not_final` |
| storage/cut-from-two-sources, storage/export-past-a-hole | test | `sources_that_each_have_a_part_of_the_log_give_all_of_it` |
| storage/damaged-till-keeps-a-duplicate, wallet/pay-back-skipped | test | `a_till_whose_takings_are_damaged_and_made_anew_keeps_its_requests_and_skips_no_pay_back` |
| storage/exceptions-lack-a-death | test | `exceptions_have_a_horizon_until_a_death_that_only_a_late_log_shows_is_reported` |
| storage/explorer-keeps-a-refused-cursor | test | "starts a list again when its cursor is refused" |
| storage/explorer-overstates | test | "shows as stamped no payment that the stamp leaves out", "says that an answer with a horizon is incomplete" |
| storage/fetch-hides-catching-up, wallet/list-hides-lost-payments | ported | `stories/commands-say-what-they-may-lack` |
| storage/flood-stops-a-validator-with-many-files, storage/flood-stops-a-validator | restored | `stories/connections-outrun-a-validator`, `a_passing_lack_of_descriptors_is_no_failure_of_the_disk`. Strangers hold 16 links, not 48. |
| storage/hole-ends-settlement | test | `statements_go_on_after_holes_and_a_payment_in_one_is_settled_once_by_its_receipt` |
| storage/leapt-log-is-level-too-early | narrower | `a_log_that_ends_in_the_future_is_level_only_once_its_validator_is_reached`. **Not tried:** the cases `--sole` and `--empty`. |
| storage/lost-file-floods-the-link | counted | `a_lost_file_is_seldom_asked_for_again_while_it_is_on_its_way`. **Not tried:** a witness that has lost the file, and seals during the copying. |
| storage/lying-archive-makes-a-hole | test | `a_log_is_not_skipped_on_another_archives_word_while_its_validator_is_away`, `another_archives_word_only_shortens_a_skip` |
| storage/mended-line-delays-a-credit | ported | `stories/credit-after-a-cut-of-*` |
| storage/mended-line-stays-silent | ported | `stories/payment-after-a-cut-of-*` |
| storage/mirror-loses-two-files | restored | `stories/a-busy-banks-mirror-loses-two-files`, `any_number_of_files_that_are_lost_while_the_log_is_open_are_repaired` |
| storage/mirror-unmounted-while-running | restored | `stories/folder-is-replaced-under-a-bank`, `a_folder_that_takes_the_place_of_the_one_in_use_is_not_used`. The folder is renamed, not unmounted. |
| storage/narrow-line-never-catches-up | ported | `stories/narrow-line-to-the-*` |
| storage/new-folder-not-synced | narrower | `a_member_s_keys_outlast_a_power_cut`. **Not tried:** the SDK's journal. |
| storage/old-archive-on-a-slow-clock | restored | `stories/an-old-archive-is-ten-minutes-slow-*`, `a_slow_clock_makes_no_log_of_an_old_disk_level_even_with_a_liars_help`, `an_archive_whose_clock_is_behind_does_not_take_an_old_log_for_a_level_one` |
| storage/oldest-file-is-lost, storage/oldest-file-passes-for-pruned, storage/ready-without-its-oldest-file | restored | `stories/a-witness-loses-its-oldest-file`, `a_node_that_starts_without_some_files_is_ready_once_it_has_all_that_the_other_can_give`, `lost_oldest_files_read_as_damaged_and_not_as_pruned` |
| storage/pages-across-a-new-disk | test | `a_historys_cursor_outlasts_a_restart_and_is_refused_after_a_refill` |
| storage/prune-with-no-inode-left | test | `a_disk_with_no_room_for_a_name_is_still_pruned` |
| storage/ready-after-split-payments | ported | `stories/an-archive-keeps-coming-back`. Twelve starts, where it had 60 s. |
| storage/refill-stops-at-a-hole | test | `a_refill_skips_only_the_hole_that_the_other_archive_has` |
| storage/refilling-archive-answers-less | test | `an_archive_that_is_not_ready_says_so_on_every_route` |
| storage/rot-in-an-open-bundle | test | `rot_that_the_writer_meets_before_the_scrubber_is_mended_without_an_exit` |
| storage/saved-in-time-but-expired | restored | `stories/a-tills-disk-fills-before-a-sale`, `a_payment_that_was_saved_pays_its_request_however_late_that_is_asked_and_is_not_fetched_again` |
| storage/sdk-journal-damage | test | "a journal with any byte changed, or its end zeroed, is refused and left as it is" |
| storage/skip-among-scattered-bundles | ported | `stories/scattered-bundles-*` |
| storage/skip-of-a-bundle-that-is-away | test | `a_refill_skips_no_record_whose_bundle_is_at_a_validator_that_is_away` |
| storage/skip-of-a-bundle-that-is-lost | narrower | `a_salvage_that_may_skip_waits_for_a_validator_that_is_away`, `a_salvage_skips_the_damaged_record_of_a_validator_that_is_named_as_gone`. **Not tried:** a refill, and a validator that was down during the sale. |
| storage/status-aborts-without-certificates | test | `status_needs_no_trusted_certificates_for_plain_http` |
| storage/stop-during-the-start-aborts | test | `no_librarys_destructor_can_change_the_exit_code` |
| storage/unnoticed-rot | test | `rot_is_found_and_mended_before_the_other_disk_is_lost` |
| storage/witness-folder-replaced-while-running | restored | `stories/folder-is-replaced-under-a-*`, `a_node_whose_open_file_is_replaced_stops_and_loses_nothing` |
| validator/clock-leap-stops-pruning | restored | `stories/a-pairs-clocks-leap`, `the_log_ages_while_timestamps_stand_still_after_a_corrected_leap` |
| validator/forged-record-frames-validator | test | `records_spelled_out_inside_a_damaged_one_are_not_taken_for_the_log_s_own` |
| validator/lost-body-strands-payment | test | `every_body_outlives_each_disk_in_turn`, `heavy/lost-votes` |
| validator/resync-never-finishes | test | `a_witness_gets_all_that_is_retained_though_the_validator_prunes_during_its_resync` |
| validator/signs-before-a-slow-archive | test | `a_validator_that_starts_with_its_witness_waits_for_slow_archives_however_often_it_is_started` |
| validator/witness-clock-hides-outage | restored | `stories/a-witness-is-a-minute-slow`, `an_outage_is_declared_whichever_clock_is_behind` |
| wallet/accept-denies-a-sale | restored | `stories/a-timely-receipt-is-handed-over-late`, `a_till_with_no_archive_says_so_and_is_paid_by_a_receipt` |
| wallet/archive-stalls-payment | counted | "gives up on an archive that repeats itself" |
| wallet/archive-strands-money | gone | Contested transfers, and wallets' own floors: "keeps a payment that a gateway and an archive call dead with no proof", `a_lying_archive_cannot_make_a_wallet_wait_for_or_sweep_what_is_not_on_its_line` |
| wallet/archive-that-missed-a-suspension | restored | `stories/the-only-archive-has-missed-a-suspension-*`, `a_node_gives_an_archive_the_amendment_that_it_has_missed` |
| wallet/archives-restart-with-a-validator-out | ported | `stories/restart-with-a-validator-*`. It allows each step two minutes, so that CI can run it. `heavy/services` times credits. |
| wallet/balance-ignores-horizon | test | `a_balance_has_the_banks_horizon_for_as_long_as_the_bank_has`, "keeps its highest allowance, and passes on the horizon of a bank that gives a lower one" |
| wallet/cancel-counted-twice | test | `a_cancel_that_wins_without_a_quorum_is_counted_once` |
| wallet/cancel-of-a-redated-payment, wallet/redating-splits-a-payment | gone | Signing a payment again before it is dead: `a_payment_and_a_cancel_that_are_dated_ahead_hold_up_no_bill_once_the_clock_is_right`, "a payment of a fast clock is cancelled with a right date, and its bill is signed again" |
| wallet/dead-flood | counted | `dead_payments_cost_a_search_nothing_whatever_a_liar_votes_for_afterwards` |
| wallet/empty-reference-pays-twice | test | `an_empty_reference_is_refused_and_not_taken_for_none` |
| wallet/empty-shop-needs-its-bank, wallet/keep-of-a-fast-clock, wallet/keep-splits-a-payment, wallet/keeps-outrun-a-slow-quorum | gone | Keeps: `a_shop_with_no_money_and_no_bank_ends_its_requests_and_signs_nothing` |
| wallet/explorer-counts-cancels | test | "lists a cancel as no money" |
| wallet/fast-clock-locks-money, wallet/unnamed-payment-of-a-fast-clock | test | `a_payment_and_a_cancel_that_are_dated_ahead_hold_up_no_bill_once_the_clock_is_right`, "a payment of a fast clock is cancelled with a right date, and its bill is signed again" |
| wallet/late-payments-hold-a-request | restored | `stories/every-archive-is-slow-*`, `neither_late_payments_nor_slow_archives_keep_a_request_open` |
| wallet/mirror-named-again-returns-nothing | gone | Tills' mirrors: `a_wrong_amount_goes_back_though_the_till_has_forgotten_its_request` |
| wallet/old-payment-claims-request, wallet/refunded-payment-pays-request | test | `a_payment_from_before_a_request_neither_pays_it_nor_goes_back` |
| wallet/one-archive-away-stops-pay-backs | restored | `stories/an-archive-is-away-*`, `a_till_pays_back_to_another_bank_though_its_archive_waits_for_another` |
| wallet/one-archive-down | restored | `stories/an-archive-is-away-*`, `with_one_archive_down_a_till_goes_on_and_its_requests_end` |
| wallet/paid-by-returned-money | test | `a_till_opens_no_request_for_an_account_that_its_bank_has_not_opened` |
| wallet/paid-in-time-but-expired | restored | `stories/the-archives-lack-a-vote-at-the-expiry-*`, `a_request_expires_once_a_quorum_of_logs_has_passed_it_and_every_right_payment_is_dead`. Its till is off until the archives return. |
| wallet/pay-back-of-a-fast-clock | test | `a_till_with_a_fast_clock_pays_back_once_even_when_the_wrong_date_comes`, "pays back once with a fast clock, which holds up no later bill" |
| wallet/pay-backs-hold-the-wallet | counted | `a_refund_that_the_wallet_cannot_afford_does_not_wait_for_money` |
| wallet/payment-in-flight-at-restore | test | `a_held_payment_is_not_confirmed_beside_a_backups` |
| wallet/pending-payment-holds-a-request, wallet/reference-flood | counted | `what_a_stranger_pays_with_a_shops_reference_neither_lengthens_nor_holds_back_its_searches` |
| wallet/received-though-paid-back | test | `a_till_does_not_show_as_received_what_the_bank_has_paid_back` |
| wallet/refund-by-hand-is-refused | restored | `stories/a-late-payment-is-refunded-by-hand-*`, `a_payment_is_refunded_by_hand_while_there_is_no_quorum` |
| wallet/refund-from-a-backup | restored | `stories/a-refund-is-paid-from-the-key-alone-*`, `a_refund_waits_for_what_the_wallet_has_cancelled` |
| wallet/refund-on-a-snapshot | test | `a_refund_with_no_number_is_not_made_again_by_this_wallet_or_by_a_snapshot` |
| wallet/refund-waits-for-no-cancel | test | `a_refund_that_is_being_cancelled_counts_for_nothing` |
| wallet/repeats-fill-till | test | `an_archive_that_repeats_a_receipt_adds_nothing_to_a_tills_folder` |
| wallet/restored-till-changes-outcome, wallet/snapshot-changes-outcome | test | `no_outcome_changes_when_a_backup_is_put_back`, `a_sale_is_not_paid_back_when_a_snapshot_and_the_archives_hide_it` |
| wallet/restored-wallet-refuses-a-bill | restored | `stories/a-backup-has-a-bill-that-was-cancelled-*`, `a_wallet_that_is_behind_refuses_no_bill_for_a_payment_that_may_be_dead`. The wrong payment is in the backup, and reached no validator. |
| wallet/sdk-added-bank-waits | test | "learns of an added bank by itself, and signs nothing for one that is not" |
| wallet/sdk-balance-beside-a-sweep | test | "gives no balance that lacks a cancel which has no votes yet" |
| wallet/sdk-balance-when-behind, wallet/sdk-restore-loses-money | test | "shows no spent money from an empty journal, and loses none that was never sent" |
| wallet/sdk-bank-cancels-pay-back | test | "drops no pay-back for a server's error, which cannot pass for the SDK's own" |
| wallet/sdk-cancel-leaks-payment | test | "cancels a payment that was only prepared with no archive, and shows it to nobody" |
| wallet/sdk-journal-lock | test | "the lock lasts just as long as its holder, whatever the claim is called" |
| wallet/sdk-journal-too-long | test | "a journal that is longer than any string opens" |
| wallet/sdk-own-archives-stop-pay-backs | test | "pays back to another bank through the archives that it is given" |
| wallet/sdk-till-on-a-foreign-journal | test | "refuses the journal of another account, network or kind" |
| wallet/slash-after-a-url | test | `a_slash_at_the_end_of_a_url_is_dropped` |
| wallet/slow-archives-stop-pay-backs | restored | `stories/every-archive-is-slow-*`, `a_till_pays_back_to_another_bank_though_its_archive_takes_over_a_second` |
| wallet/split-vote | test | `a_vote_that_splits_unevenly_pays_the_stronger_and_strands_nothing` |
| wallet/stale-archive-hides-a-suspension | test | `a_stale_archive_that_answers_first_does_not_hide_a_later_suspension`, "a stale archive that answers first does not hide a later suspension" |
| wallet/suspended-shop-is-locked | test | `a_till_pays_back_to_another_bank_only_once_its_own_is_resumed` |
| wallet/suspension-holds-four-votes, wallet/suspension-keeps-a-request-open | gone | Payments that never end: `a_request_whose_payment_died_half_voted_expires_at_every_archive`, `a_request_that_cannot_end_says_why_and_holds_up_no_other` |
| wallet/till-locks-its-owner-out | test | `a_till_whose_work_never_ends_lets_its_owner_into_the_wallet_and_then_goes_on` |
