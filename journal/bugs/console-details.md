# console-details: five small faults of the console

Status: fixed

Found by: a model tester.

| Symptom | Fix |
|---|---|
| Only 20 killed accounts could be listed | "Show more" raises the limit |
| The form refused the `5,000` that the page prints, and an id with a space | Integer fields drop the grouping, and the id is trimmed |
| A pending action was hidden on other pages | Statuses belong to no page |
| Focus was lost after an action | The button that replaces the focused one takes it |
| An unknown id raised the outage banner | Only the account's badge reports it |

Test: tests/cluster/test_console.py has one for each.
