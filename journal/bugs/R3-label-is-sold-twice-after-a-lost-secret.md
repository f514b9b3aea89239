# A shop with a new key sold a paid label again while the archives were down

**Found by** a review of the journal, and shown by a tester (models).

**How it showed.** The shop had lost its folder. With no archive up, its new till opened a label that had been paid, and both payments stayed.

**Cause.** The till refused only for a payment that it had heard of, and took silence for none.

**Fix.** A till that may lack a secret shows a code only if it is abreast, or a majority of the archives have been searched for the label. It may lack one if its warrant is not by the account's first key, or if the bank says that the account has had another. We first refused whenever the bank had never answered, and that stopped every new terminal that was offline.

**Test.** `with_no_archive_only_an_account_that_has_had_one_key_opens_a_label`, and the SDK's "a till that may lack a secret, and reaches no archive, opens no label".

**Cost.** Such a till opens no sale if it starts, or loses its streams, while most archives are down. A new terminal that was given no warrant, as the SDK allows on an open network, still sells if its bank is down too.
