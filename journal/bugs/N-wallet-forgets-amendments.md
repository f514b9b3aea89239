# Wallets forgot amendments, and the SDK asked for them at the wrong archives

Status: fixed

**Found by.** A tester of the operator's tools, and one of the clients.

**How it showed.** With the archives down, `pay` refused a shop at an added bank that it had paid before, and did not say that a retry might help. An SDK till that was given its `archives` paid nothing back to another bank while the network file's were out of reach.

**Cause.** Amendments were kept in memory only. The SDK's wallet and till asked the network file's archives for them, whatever they had been given.

**Fix.** Wallets save the amendments that they verify, in their folders or journals, and verify them again on opening. If no archive answered, a Rust wallet's refusal says so, and to retry. The SDK uses its `archives`.

**Tests.** `a_wallet_remembers_an_amendment_and_says_when_no_archive_could_be_asked_for_one`; the SDK's "pays back to another bank through the archives that it is given" and the end of "pays back to another bank only once its own is resumed";
`known/added-bank-needs-an-archive` and `wallet/sdk-own-archives-stop-pay-backs`.

**Cost.** A wallet also remembers its own bank's suspension. It then pays no other bank until an archive has shown it the resumption.

**What remains.** A wallet's first payment to an added bank needs an archive, or a network file that has been through `amendment fetch`.
