# A remark on an axis or a length was ignored for a small letter, a year or a datum

**Found by** a model testing the solver's readers.

**How it showed.** `Die Z-Achse zeigt nach unten` was an error, but with `z-Achse` the depths were solved as heights. So they were under `Eje Z hacia abajo (2021)` and `Z轴向下为正`. `Valores em pés abaixo do zero` was solved in metres.

**Cause.** Each guard that [spares titles](../solver/remarks-in-any-language.md) was too wide. A small letter might be a word, any number made the line a setting, `UTM` and `MSL` counted as English, and a short length inside a clause was put down to chance. A letter with no blank after it was never seen.

**Fix.** In `unread.cpp`, a letter beside a word for an axis or a direction is judged by its own clause, past those guards. Names of datums belong to no language. A short length counts after "in".

**Wrong guess.** That any letter that opens a clause is an axis. That takes in `Grid 7, X pixel size (10 m)`, since the reader knows few English words.

**Later.** A model testing that fix found `Die Z-Achse zeigt nach unten (EPSG:25832)` and ten more still ignored, since a value in the clause voided it. Now nothing voids a listed phrase for down, north or east.
It also found that the fix refused titles which 0.3.0 read. `X方向格子数 2048` is read again.

**Undone.** Taking a length in brackets for a value spared `Axe X pas de grille (10 m)`, but another tester then found `Oś Z skierowana w dół (1 m)` ignored. That tester also found the Spanish "y" taken for an axis after a comma, so that now needs an x in the line.

**Still open.** Those words are a list. Without one of them the guards hold, so `Z lefelé mutat, 2021` passes for a title.
`x-Achse Anzahl Punkte 2000`, `Axe X pas de grille (10 m)` and `Dypvik harbour WGS84 UTM zone 33` are asked about needlessly. They have the form of statements that would otherwise be ignored.

**Test.** `statements_test.cpp`, with the new lines in `remarks/`.
