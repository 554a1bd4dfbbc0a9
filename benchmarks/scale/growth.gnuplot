# Each line of growth.csv sums up one run in runs.json. Ingress is the steady share times raw volume.
set terminal svg size 900,600 font "sans,12" background "white"
set output "growth.svg"
set datafile separator ","
set datafile columnheaders
set multiplot layout 2,2 title "Real processes and three roots. Coldway has 300 queries, and the larger fleets 1,000."
set xlabel "times Coldway"
set xrange [0:21]
set xtics (1, 5, 20)
set yrange [0:*]
set grid
unset key
set style data linespoints
set linetype 1 linecolor "#1f6fb2" linewidth 2 pointtype 7
set title "Leading root, cores"
plot "growth.csv" using 1:4
set title "Largest root, MB resident"
plot "growth.csv" using 1:5
set title "Steady ingress, kB/s"
plot "growth.csv" using 1:($6 / 1000)
set title "Recovery from a hub's loss, ms: least, median, worst"
set label "1.5 times Coldway's worst" at 0.5, 790
plot "growth.csv" using 1:8:7:9 with yerrorlines, 1.5 * 483 with lines linecolor "#b2341f" dashtype 2
unset multiplot
