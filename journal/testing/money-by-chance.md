# Money, by chance and by the book

[reproductions/money](../../reproductions/money) has three scripts. Whoever wrote them wrote none of the code that they test.
