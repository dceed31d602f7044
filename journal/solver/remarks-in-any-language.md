# Remarks in any language

**Found by** a model testing the solver's readers. `# Luvut ovat jalkoina` says in Finnish that the numbers are feet, and the file was solved in metres.
The [rules of place](../bugs/solver-unknown-statements.md) need one known word to start from, such as "depth".

## What no program can do

Two things are wanted: refuse every remark that states another unit, scale, sign or order, and read every ordinary title.

Take a line, and two languages of which the reader knows nothing. In one the line means "harbour survey", and in the other "values times a hundred". The files have the same bytes, so they get one verdict, and it is wrong for one of them.
So a reader meets both demands only on lines whose language it knows, and a rule that does so is a dictionary, whatever its form. Elsewhere it can only choose which demand to miss.
The numbers do not help: a floor in feet is a sound floor in metres. Nor does the shape: `Arvot on kerrottu sadalla` states a factor, and `Aineisto on alustava` says that the data are preliminary.

## The choice

| Rule | Misses |
|---|---|
| Refuse all prose with no known word | Every title in another language, and English ones such as `Quay wall toe`. Those are read rightly today. |
| Lengthen our lists | The next language, and each inflection |
| Ask for what a statement cannot do without | The rest of this page |

A unit must be named, and the Unicode CLDR has the names of lengths in about 200 languages, often by number and case. The build takes them from ICU, so they are not ours to keep. A stem counts too: CLDR has `jalka` and `jalkaa`, but no `jalkoina`.
A direction or an order is nearly always said of X, Y or Z, and a factor in digits. Those rules need no words at all.

Names collide across languages. Stems matched 163 of Debian's 63,994 small-letter English words, and 0.06 to 0.13% of its French, German, Spanish and Dutch ones, the true lengths included.
So they do not count in English sentences, in names with a capital, after a number, or for short words inside a clause. Of the English matches, 27 that a title might have are listed as harmless.

## Result

A model wrote all the lines, in about 40 languages. The second set was written after the rules, which were not changed for it.

| Wrong verdicts | 180993d5 | Rules of place | Now |
|---|---|---|---|
| 76 statements | 68 | 65 | 8 |
| 75 titles that 180993d5 reads | 0 | 0 | 0 |
| 40 further statements | 31 | 27 | 7 |
| 50 further titles | 1 | 1 | 2 |

It misses stems that change (`föðmum`, `sázích`), very short or borrowed names (`fetum`, `Zoll`, `fit cinsindendir`), names that CLDR lacks (`kulaç`), and factors, signs and orders that are wholly in words.
The title that is newly a question is `Z filter strength high`, over positive numbers with no header.

**Wrong guesses.** With no guard but the language, 10 of the 75 titles were refused, for `peu`, `pie`, `fit`, `Tolerance 0.01` and `X Y Z intensity`.
A later tester, after the table was made, found `Brazil` and `piedra` taken for `braza` and `pied`, so languages without cases now give no stems. It also found `Eje Z hacia abajo` taken for a label such as `Site X`.

**Tests.** `statements_test.cpp`, with the lines that get the right verdict in `remarks/`. Messages now quote UTF-8, where they had question marks.

**Cost.** The build needs ICU. The program does not, since it would have to take 30 MB to each machine.
