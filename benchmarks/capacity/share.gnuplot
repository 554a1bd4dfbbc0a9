# Each line of share.csv is one run of: tiertrack-lab traffic --hubs 8 --hard-queries N --warm-up 300 --seconds 120 --seed 203
set terminal svg size 960,400 font "sans,12" background "white"
set output "share.svg"
set datafile separator ","
set datafile columnheaders
set multiplot layout 1,2 title "Hard queries on 8 hubs, in virtual time"
set xlabel "standing queries"
set xrange [0:2500]
set grid
set style data linespoints
set linetype 1 linecolor "#888888" linewidth 2 pointtype 6
set linetype 2 linecolor "#1f6fb2" linewidth 2 pointtype 7
set linetype 3 linecolor "#b2341f" dashtype 2
of(build, n) = strcol(1) eq build ? column(n) : NaN
set title "Steady share, % of raw volume"
set yrange [0:2.1]
set key bottom right
plot "share.csv" using 2:(of("before", 3)) title "b315eae", "" using 2:(of("now", 3)) title "b20d254", 2 title "the limit"
set title "Lag p99, s"
set yrange [0:12]
set key top left
plot "share.csv" using 2:(of("before", 4)) title "b315eae", "" using 2:(of("now", 4)) title "b20d254", 3 title "the target"
unset multiplot
