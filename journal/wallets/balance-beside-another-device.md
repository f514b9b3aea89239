# A balance asks the bank first

## The problem

A laptop showed 1,500 for an account that never owned more than 1,000. It read the archives, and then the bank. In between, the phone cancelled 500, or paid 500 and was given 500. The later limit included that money, and the earlier list lacked what it made up for.
The bank was asked last on purpose, so that the limit would cover every release that the archives had shown. That traded a balance that is briefly too low for one that is too high.

## Options

| Option | Result |
|---|---|
| Compare the bank's own total of payments with the list | The bank may count a deposit before it hears of the payment that came first, so the two agree and are still wrong. |
| Read both until the limit stands still | It never ends for a busy shop. |
| **The bank first, then fresh lists** | It counts what came in before the call, and what went out until its end. That is never more than the account had. |

The order alone is not enough, because another call on the same wallet can raise the limit while the archives are being read. The SDK already asked the bank first, and showed 1,500 that way. So both now leave out whatever the limit has gained since their own question.
Rust reads both once more if the limit has risen, or if the archives show a release that the bank had not yet given back. An ordinary balance still costs one question to each.
