# journal/runs/nation.md says how outlines.csv was measured. growth.csv is from before the root kept only outlines.
set terminal svg size 900,380 font "sans,12" background "white"
set output "outlines.svg"
set datafile separator ","
set datafile columnheaders
set multiplot layout 1,2 title "The leading root when calm, with 1,000 queries (300 for whole layouts at Coldway's size)"
set xlabel "times Coldway"
set xrange [0:21]
set xtics (1, 5, 20)
set grid
set key left top Left reverse
set style data linespoints
set linetype 1 linecolor "#888888" linewidth 2 pointtype 7
set linetype 2 linecolor "#1f6fb2" linewidth 2 pointtype 7
set linetype 3 linecolor "#b2341f" dashtype 2
set linetype 4 linecolor "#d98200" pointtype 5
set title "Cores"
set yrange [0:2.5]
plot "growth.csv" using 1:4 title "whole layouts", "outlines.csv" every ::0::2 using 1:3 title "outlines", 1 title "aim", \
    "outlines.csv" every ::3 using 1:3 with points title "on 256 machines"
set title "MB resident"
set yrange [0:8000]
plot "growth.csv" using 1:5 title "whole layouts", "outlines.csv" every ::0::2 using 1:4 title "outlines", 2000 title "aim", \
    "outlines.csv" every ::3 using 1:4 with points title "on 256 machines"
unset multiplot
