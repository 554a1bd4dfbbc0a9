set terminal svg size 960,720 font "sans-serif,12" background "white"
set output "plot.svg"
set datafile separator ","
set border 3
set tics nomirror
set grid linecolor "#dddddd" linetype 1
set key top left reverse Left samplen 2
set style line 1 linecolor "#d55e00" linewidth 2 pointtype 5 pointsize 0.7
set style line 2 linecolor "#e69f00" linewidth 2 pointtype 7 pointsize 0.7
set style line 3 linecolor "#0072b2" linewidth 2 pointtype 9 pointsize 0.9
rows(file, run) = sprintf("< grep -E '^%s,' %s.csv", run, file)
set multiplot layout 2,2

set title "Ingress against freshness"
set xlabel "age of the answers, 99th percentile (s)"
set ylabel "ingress (% of raw volume)"
set logscale xy
set xtics (1, 2, 5, 10, 20, 50)
set ytics (0.2, 0.5, 1, 2, 5, 10, 20)
set label 1 "limit" at 1, 2.6
set arrow 1 from graph 0, first 2 to graph 1, first 2 nohead dashtype 2
plot [0.9:70][0.15:100] \
    rows("calm", "calm-documented.*") using ($4 / 1000):2 with points linestyle 1 title "Prometheus, documented", \
    rows("calm", "calm-tuned-[0-9]+-(500|1000)") using ($4 / 1000):2 with linespoints linestyle 2 title "Prometheus, tuned", \
    rows("calm", "calm-tiertrack.*") using ($4 / 1000):2 with linespoints linestyle 3 title "tiertrack"
unset logscale
unset label 1
unset arrow 1
set xtics autofreq
set ytics autofreq

unset key
set xlabel "minutes"
set yrange [0:110]
set object 1 rectangle from 2, graph 0 to 2 + storm, graph 1 behind fillcolor "#f0f0f0" fillstyle noborder
names = "documented tuned tiertrack"
# Where the lines agree, the earlier ones show from under the later.
width(n) = 8 - 2 * n

set title "Storm: each minute's counts, afterwards"
set ylabel "% of the truth"
set yrange [50:110]
plot for [n=1:3] rows("windows", "storm-" . word(names, n)) using (($2 + 30) / 60):(100 * $7 / $8) with lines linestyle n linewidth width(n)

set title "Storm: rows missing, or wrong with no mark"
set ylabel "rows"
set yrange [0:*]
plot for [n=1:3] rows("looks", "storm-" . word(names, n)) using ($2 / 60):($3 + $5) with lines linestyle n

set title "Hub's death: the same"
set object 1 rectangle from 2, graph 0 to 2 + death, graph 1
plot for [n=1:3] rows("looks", "hub-death-" . word(names, n)) using ($2 / 60):($3 + $5) with lines linestyle n
unset multiplot
