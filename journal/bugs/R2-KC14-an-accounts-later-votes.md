# KC14. Splits beyond an account's quota stay open

Status: open

**Found by** reading the project's own documents (a model).

**How it shows.** `open-bugs/split-votes-beyond-an-accounts-quota-stay-open.py` lowers an account's quota to 32 at each archive. Of its 300 payments, 108 were pending after 45 s. With an account for each pair, all ended.
By default the quota is 65,536 at each archive, and a wallet has at most 16,384 payments open.

**Cause.** A validator must keep each later vote until a floor passes it, and nothing bounds how many payments a payer may split.

These fixes were weighed, and none was built.

| Option | Why not |
|---|---|
| Let an account use whatever is free | The script would pass, and a longer one fail. One cheat could then cut its bank's other accounts to 32 each. |
| Propose no no for a loser whose rival is backed | It only halves the votes. A stranger's reader could then check none of those deaths. |
| Forget a vote once its payment has ended | The validator could then contradict it. |
| Refuse an account's new payments in round 0 while its quota is low | All the splits can be made before the first later vote. |
| Bound the payments above an account's floor, or have the bank raise the floor as soon as splits have ended | Either could work. The first limits honest busy payers. The second changes when validators may forget, and needs the model and the simulator. |
