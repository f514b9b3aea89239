# A till that was behind said `expired`, and not that the sale might be paid

**Found by** a tester of the clients (a model).

**How it showed.** An SDK till was opened again after its code had expired and another till had been paid. Its first answer had no `isSalePaid`. A Rust till that was cut off said `sale_paid: false` with no `holdup`.

**Cause.** A code's ending is final, so it was answered from the disk. Whether the sale is paid is not.

**Fix.** A till that is not abreast asks for a fresh list by label. Without one, Rust gives a `holdup` and the SDK's `isSalePaid` is null.

**Test.** `an_unpaid_sale_has_a_holdup_unless_most_archives_give_fresh_lists`, and the SDK's "a till that is opened again does not say that a sale is unpaid before it has asked".

**Cost.** One more question, from a till that is behind.
