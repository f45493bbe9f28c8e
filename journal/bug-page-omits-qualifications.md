# The page gave figures without their qualifications

**Found by** an independent review, by a model, that read the published page in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Blocks wait up to 110 s", although 200 of 240 never became final | The maximum skipped rounds without a time | It says "at least", and counts them | `longest_wait_is_a_lower_bound_if_rounds_never_became_final` |
| The doubling's 88.8 s were for share width 1, and the answer for 6 | Nothing compared the widths | A sentence says so wherever such a run appears | `doubling_at_another_share_width_says_so_on_the_first_screen` |
| A bar labelled 2,051 ms was drawn to 13 s | A validator that caught up reached a stage long after the block was saved | The bar omits a stage that ends after it. The table keeps it | `stage_bar_ends_at_its_label` |
| No date, and no marks on phases, payments and costs. Unverified promises appeared nowhere | Each section formatted its own figures | One function writes the marks. The date is that of the histories' ids | `page_states_its_date_the_marks_of_payments_and_what_is_unverified` |
| The chart seemed to show a lost region's return | Only the first 10 s had the fault's color | The whole loss has it | Checked in a browser |
| Tables overflowed from 801 px on | They wrapped only up to 800 px, and the browser's test had two widths | They wrap up to 960 px, with less padding above | `pages.test.js`, at 820 and 961 px too |
| A share "cost 0 to 5.32 ms" | A host without validators measures none | The range omits it | Checked in a browser |

A missed limit of a run without a section linked to the list of runs, which had no limits. It has them now.
