# Free text is never interpreted

The rule below was [narrowed later](../bugs/tables-dropped-headers.md): text is searched for the words that a header may have.

This replaces the choice in [remarks in any language](remarks-in-any-language.md). The reader that lost is in 6777516b, as `apps/bem/input/{remarks,statements,tokens,unread}.cpp` and `apps/bem/lexicon`.

## The problem

`troth-bem` read titles and comments for units, factors, signs and orders, with 1,150 lines of rules and the Unicode CLDR's names of lengths. It was wrong both ways.
`# Arvot on kerrottu sadalla` ("the values are times a hundred") was solved in metres with exit status 0, and `# x-Achse Anzahl Punkte 2000` was refused.
Six entries in `bugs/solver-*.md` had each added rules, and the next tester always found the next wording.

## Options

| Rule | Wrong answers | Cost to an ordinary file |
|---|---|---|
| More rules | The next wording | A needless question now and then |
| Pass any text under a header that states units and sign | `# scale factor 0.01` or `# 0 means no data`, anywhere in a block of metadata | None |
| Refuse all text | None | Every title needs its line's number |
| **Refuse all text but one title above such a header, with one option for a whole file** | Only the condition below | One option for a file with comments, or with a title and a bare `x,y,z` |

`--skip-lines` and `--columns` were answers already, but their values differ from file to file, so a script over a survey's files could not give them. Hence `--ignore-text FILE`.
It names its file, since a user who has read the surface's comments has said nothing of the receivers'.

## The condition: a title that contradicts its header

Take `x (m),y (m),elevation (m)` under one line, and two languages that the reader does not know. In one the line means "harbour survey", and in the other "all in feet".
The files have the same bytes, so they get one verdict, and a floor in feet is a sound floor in metres. No program can pass the first and refuse the second.

So the choice is to refuse every title, or to say which of two statements holds. Where the header or the user has stated both units and the sign, the answer is right for that statement,
and a title that makes the numbers mean something else makes the file contradict itself. That covers a factor, another order, and a marker that the header calls a height.
Where anything is left to a default, the title may be the file's only statement, so it is refused. So is a second line: that is a block of metadata, which is where exporters put scales and markers.
`input.txt` quotes the title whole.

A mesh and a table of loads have no header that states a sign, so no title passes there.

## What the old reader never saw

Listing every place where a reader drops bytes found four more. All are refused now.

| Place | It was |
|---|---|
| Titles, comments and columns of words among the loads | Dropped, unless a title had a word such as "real" |
| In Gmsh: a comment inside a section, a line between sections, a section such as `$Units` | Dropped |
| `NODATA_value 0 # land` | Taken for a no-data word, so the zeros were heights |
| A first column with no name, filled with `ft` | Checked by the old rules, and would have passed as row labels. Labels must differ from row to row. |

## What we got wrong first

- A trial took any comment with one axis's name and a word for each column for a header. `# North Ridge survey` was then an error that no option for text could answer.
  Since other text is refused anyway, the stricter test is safe: a comment is a header if it names two axes.
- In that trial `--skip-lines` only silenced the question in a grid or a mesh, so a line of data that it named was still read. Now the walker of lines skips them, for every format.
- 286 saved variants of eight files gave no misreading. They showed that Excel's `sep=,` was asked about, and that an empty column of depths got a message about its name.
