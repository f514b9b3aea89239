# Signing again after a lost record can forget a draft

Status: fixed

**Found by.** [A tester](../testing/lost-records-of-drafts.md) of the fix to damaged drafts.

**How it showed.** A validator signed a bank for index 2, and the bank joined at index 3. Both copies of the record rotted, and the operator removed them and signed the old draft again, as the page said.
That was refused, since its key was now a member's. The validator then signed another key for index 2.

**Cause.** The only way into the record was the rule for a new signature, and an old draft may no longer pass it.

**Fix.** A copy that has this validator's own valid signature is recorded with no rule, and no new signature is made. The page says to use those copies. One does not mend a record that is damaged, since it does not show what else was signed.

**Tests.** `cli: a_signed_copy_goes_back_into_an_empty_record_even_if_its_draft_could_not_be_signed_now`; `known/signing-again-forgets-a-draft`, which follows the new page.

**Cost.** Operators must keep their signed copies to use the last resort.

**What remains.** Nothing can check that the operator has given every copy. While both copies of the record are lost, only the logs and `amendment sign` say so.
