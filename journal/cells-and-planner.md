# Cells, and when to use them

**Problem.** Row order costs what the user may see: 5 to 7 ms for all of 7.5M rows. On clustered vectors nearly all of that
is wasted, but cells lose recall silently on data unlike what they were tuned on, and lose badly under sparse filters.

## Chosen (bfa8652)

4,096 directions; rows sorted by alignment into shells of 256; signs of the residual at right angles to the direction.
A shell then turns the bar into a cosine that a residual needs, which gives both the cut and the decision to skip.
There is no fixed number of probes: the reach follows from k and the visible rows, so a filter that lowers the bar
widens the walk by itself, until the planner gives up and scans in row order with the bar in hand.

Figures below are blocks of 64 rows scanned a search at 7.5M rows, which didn't vary with the machine's load. Times did,
by a factor of two.

| choice | result |
| --- | --- |
| rarity 0.3, 0.6, 1.2 on uniform, all visible | 37,116, 28,095, 20,090 blocks; recall 0.959, 0.933, 0.889. Now 0.22 |
| rarity 0.1 to 3 on clustered, 3% visible | 1,565 to 860 blocks; recall 0.989 to 0.987. Tempting, but one default has to serve both |
| a shorter reach inside the query's own topic | clustered, all visible: 835 to 618 blocks, recall 0.984 to 0.980. Kept |
| the same, by the share of the topic seen to be visible | 10% visible: 963 to 800 blocks (with the growing strides). Kept |
| 8,192 cells on clustered | 613 to 577 blocks, for 1.7 times the build. Dropped |
| 14,592 cells on uniform | 56,042 to 55,188 blocks at equal recall, in shorter runs, for 2.3 times the build. Dropped. I had expected a third fewer; it was trained on only 24 rows a cell |
| walking at 1% visible, clustered | gave up half the time, and took 160 to 240 µs against 110 to 130 in row order. The planner now tries only when row order costs over four times a try |

Assuming that a user's share is the same in every cell would shorten the reach for staff. It is wrong when permissions
follow topics, so the reach outside the topic assumes that all visible rows could be in any one cell.

## Calibration

Hashed text breaks the assumption that residuals are independent of the query. Each large segment therefore rehearses
128 searches when it is built, and stretches its reach until walks agree with row order. Text gets 1.9, and so mostly
row order; the other four corpora get 1.

It took three tries not to stretch uniform data, where 1% more reach scans 8% more rows:

1. A percentile of the reach that true neighbours needed, judged against the final bar, gave 1.06 and then 1.04. A real
   walk runs against a lower bar, and finds more than that predicts. Replaced by running the walk.
2. With a threshold of 0.968 and a first step of 1.03, one sample fell a single hit short, the planner then preferred
   row order, and the comparison with FAISS showed **0.81×**.
3. Steps now start at 0.7%, so bad luck costs a little (f907440).

## The miss: uniform vectors, all visible

A third of the rows must be scanned, in runs of about 20 blocks, and 22,000 scored. FAISS scans 39% of rows at twice the
bytes, but in long runs and with real prefetch instructions, and stops at recall 0.955. In a profile, fetching blocks
was 31%, scoring and looking up rows 21%, and the rest was spread thin.

Putting each row in two cells might save a third of the scan, by my estimate, for 12 more bytes a row and a longer
build. That would still be short of 2×, for 1% of users on data with no structure, so I didn't build it.

## Small k, and few rows (2701a67)

With k = 1 on uniform vectors, all visible, recall was 0.943 on 300 queries. Risking less when k is under 7 gave 0.978,
0.969 and 0.963 for k = 1, 2 and 5, on 500 other queries. The lowest that I saw afterwards was 0.959: k = 2, in row order.

The shard's tests lost a neighbour among 20 visible rows to the cut, which saves nothing there. Up to 256 rows are now
all scored.

## Measuring

I never got a quiet machine. Two tries on an idle one were wasted: the first ran a commit without the comparison, as
my push had been rejected, and the second landed on a processor without AVX-512, where the FAISS build doesn't run. The
table in the docs is from the shared machine, with all three runs of the final code shown.
