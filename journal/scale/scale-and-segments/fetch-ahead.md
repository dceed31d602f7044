# Additions to [fetch-ahead.md](../../placement/fetch-ahead.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

[Unfolding ahead](unfolding-ahead.md) has since replaced most of this.

0.75 ms, and with that [six real runs](../../main-job/earlier-figures.md#the-simulator-against-real-machines-010-and-020) are within 24%. In the fitted model, at 65,536 unknowns:
