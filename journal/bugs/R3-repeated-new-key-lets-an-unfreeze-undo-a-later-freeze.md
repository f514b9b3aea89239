# A repeated new key was answered with a later freeze's generation

- **Found by:** a tester of the bank (a model).
- **How it showed:** in the steps for a lost key, the order for the new key was repeated after another clerk's freeze. It got 200 with that freeze's generation, and the last step then unfroze the account.
- **Cause:** any order that changed nothing and named an older generation was taken for a copy. And every answer showed the account's present generation, so a freeze that came just before the answer had the same effect with no repeat.
- **Fix:** the teller's answer carries the generation that the order began, and the API shows that one. An order is a copy only if the order that replaced the generation which it names made the same change. See [the decision](../banks/orders-name-their-generation.md#an-answer-names-the-generation-that-its-order-began).
- **Test:** the tables in `crates/bank/tests/decisions/generations.rs`, and `an_answer_names_the_generation_that_its_order_began…`.
- **Cost:** two rows in the books for each generation. Books of an earlier release lack those, so a repeat of an order from before the upgrade gets 409 `stale_generation`.
