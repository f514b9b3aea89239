# A lost secret: the merchant decides

## The problem

A shop that loses its key and all its folders cannot check the nonces of its earlier codes. A payment of 60 for a code of 100 was `doubtful`, and stayed with nobody asked to act, even after the label was opened again and sold.

For payments of the full price, a till *adopted* them once the label was opened again. That guess had needed four fixes: for a bank that was down, for archives that showed the payment late, for a queue of pay-backs that had passed it, and for a stranger's made-up nonce.
It was still wrong for a shop whose order numbers start again from 1 after such a loss, since a new customer's sale was called paid by an old one's money.

## Options

| Option | Why not |
|---|---|
| Pay back whatever differs from the new price | The lost code may have asked for 60, and the shop delivered. |
| Keep the secret at the bank | It does not help a shop that has lost it already, and the bank could then make codes. |
| Keep adopting, and refuse only for other amounts | Two rules, and the guess stays. |
| **Adopt nothing, and refuse to open a label that has such a payment** | Chosen. |

The refusal names the payment. The merchant's own records say whether it was the sale. If not, a refund frees the label.

## Details

- Anyone can make up a nonce, and so block a label for a cent. An account that has had only one key has lost no secret, so it is never refused, unless its bank is down and cannot say so. For a shop with a later key the way out is a refund or another label.
  A code that is already open is refused again only for a payment of the full price.
- A new till may not have heard of the payment yet. The Rust till finds it by the search that follows each opening. The SDK makes that search only for an account with a later key, and only until it has read an archive's stream to the end. It used to make one for every request.
- An order keeps at most eight such payments, so that a flood cannot grow its row.
- Payments that an earlier release adopted stay adopted.

The adoption, its restartable queue of pay-backs, two notes on the disk and the holdup for the bank are deleted, in both languages. So are thirteen tests of adoption. Those in `lost_secrets.rs`, and their twins in the SDK, test the refusal.

## Cost

If no archive is up when a new till opens the label, it sells again, and both payments stay. The earlier one is reported as `doubtful` once the till hears of it, and the merchant must refund one. Adoption would have paid one back.
