# The manual's pages disagreed, and had lost promises

**Found by** review: a model that wrote none of them listed every promise of 0.4.0. It found 18 places where two pages disagreed, and promises and figures that the third release had and the fourth had cut.

| kind | what was done |
| --- | --- |
| The product broke the stronger promise: a variance's type, unchecked generated columns, unjudged figures and stuck samples under `auto`. | The product was mended. Each has its own file. |
| Only one page had an exception: a capped rate, `read_at`'s limits, tables that a snapshot or a backup leaves out, joins under `'mark'`, two damaged logs, and the code of a fenced write. | The other page now names it. Each is a refusal or has a notice, and the product is unchanged. |
| Ages are understated if all machines stand still with their dates. | The guarantee links to that condition. No fix exists: see `ClusterClockTest`. |
| The README's figures were kinder than the page behind them. | It gives the worse ones too. |
| Protections and two missed targets had been cut for length. | They are back. The figures say that they are of earlier code. |

The lesson is that a promise should stand once, with its conditions, and other pages should link to it.
