//! Line charts as SVG, styled by attributes only, so that they look the same inside and outside the page.
//!
//! An infinite value is a timeout. It is drawn as a cross in a band above the axis, never left out.

use maud::{Markup, html};

use crate::format::format_number;

const LEFT_MARGIN: f64 = 52.0;
const RIGHT_MARGIN: f64 = 18.0;
const TOP_MARGIN: f64 = 24.0;
const BOTTOM_MARGIN: f64 = 40.0;
const TIMEOUT_ROW_HEIGHT: f64 = 10.0;
/// The least distance between two crosses of one series.
const CROSS_SPACING: f64 = 9.0;
/// A series with more points has no markers.
const MAX_MARKER_COUNT: usize = 16;
/// A series with more points has a thinner line, so that single points stay distinguishable.
const MAX_THICK_LINE_POINT_COUNT: usize = 150;
/// The y axis is logarithmic if the largest value exceeds the smallest by this factor.
const LOGARITHMIC_RATIO: f64 = 10.0;

#[derive(Clone, Copy, PartialEq)]
pub enum Stroke {
    /// Solid, with markers.
    Primary,
    /// Thin and dashed.
    Secondary,
    /// Dotted, for a limit or a bound.
    Reference,
}

pub struct Series {
    /// A series with an empty label has no entry in the legend.
    pub label: String,
    pub color: &'static str,
    pub stroke: Stroke,
    /// `(x, y)` in ascending order of x.
    pub points: Vec<(f64, f64)>,
    /// Vertical bars, each `(x, [low, high])`.
    pub ranges: Vec<(f64, [f64; 2])>,
    /// The x of each point that rests on few samples. It gets a hollow marker, and no line reaches it.
    pub uncertain_xs: Vec<f64>,
    /// The x of each point that gets a square around its marker.
    pub marked_xs: Vec<f64>,
}

impl Series {
    pub fn new(
        label: impl Into<String>,
        color: &'static str,
        stroke: Stroke,
        points: impl IntoIterator<Item = (f64, f64)>,
    ) -> Self {
        Self {
            label: label.into(),
            color,
            stroke,
            points: points.into_iter().collect(),
            ranges: Vec::new(),
            uncertain_xs: Vec::new(),
            marked_xs: Vec::new(),
        }
    }

    pub fn iter_values(&self) -> impl Iterator<Item = f64> {
        self.points.iter().map(|point| point.1).chain(self.ranges.iter().flat_map(|range| range.1))
    }

    fn render_path(&self, path: &str) -> Markup {
        let (width, dashes) = match self.stroke {
            Stroke::Primary if self.points.len() > MAX_THICK_LINE_POINT_COUNT => (1.0, None),
            Stroke::Primary => (2.0, None),
            Stroke::Secondary => (1.3, Some("5 3")),
            Stroke::Reference => (1.6, Some("1.6 3")),
        };
        html! {
            path d=(path) fill="none" stroke=(self.color) stroke-width=(width) stroke-dasharray=[dashes]
                stroke-linejoin="round" {}
        }
    }

    /// Draws a sample of the line, 22 units wide and 12 high.
    pub fn render_key(&self) -> Markup {
        self.render_path("M0 6H22")
    }
}

/// Where a linear y axis starts.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Zero,
    /// Just below the least value, which separates lines that are close to each other.
    LeastValue,
}

#[derive(Clone)]
struct Axis {
    /// Ascending. The first and the last are the ends of the axis.
    ticks: Vec<f64>,
    is_logarithmic: bool,
}

impl Axis {
    /// Returns an axis that holds `minimum` and the finite `values`, which are not below it.
    fn fit_linear(minimum: f64, values: impl IntoIterator<Item = f64>) -> Self {
        let maximum = values.into_iter().filter(|value| value.is_finite()).fold(minimum + 1.0, f64::max);
        let span = maximum - minimum;
        let magnitude = 10f64.powf((span / 5.0).log10().floor());
        let steps = [1.0, 2.0, 2.5, 5.0].map(|factor| factor * magnitude);
        let step = steps.into_iter().find(|step| span / step <= 5.0).unwrap_or(10.0 * magnitude);
        let indices = (minimum / step).floor() as u64..=(maximum / step).ceil() as u64;
        Self { ticks: indices.map(|index| index as f64 * step).collect(), is_logarithmic: false }
    }

    /// Returns a logarithmic axis if `values` span a wide range, and a linear one otherwise.
    fn fit(values: impl IntoIterator<Item = f64>, origin: Origin) -> Self {
        let values: Vec<f64> = values.into_iter().filter(|value| value.is_finite() && *value > 0.0).collect();
        let least = values.iter().copied().fold(f64::INFINITY, f64::min).max(1.0);
        let greatest = values.iter().copied().fold(0.0, f64::max).min(1e12);
        if greatest <= LOGARITHMIC_RATIO * least {
            // Labels have three significant digits, so a span under a tenth of the values would repeat them.
            let minimum = if origin == Origin::Zero { 0.0 } else { least.min(0.9 * greatest) };
            return Self::fit_linear(minimum, values);
        }
        let factors: &[f64] = if greatest <= 60.0 * least { &[1.0, 2.0, 5.0] } else { &[1.0, 3.0] };
        let decades = (0..=12).map(|exponent| 10f64.powi(exponent));
        let mut ticks: Vec<f64> =
            decades.flat_map(|decade| factors.iter().map(move |factor| factor * decade)).collect();
        ticks.truncate(ticks.partition_point(|&tick| tick < greatest) + 1);
        ticks.drain(..ticks.partition_point(|&tick| tick <= least) - 1);
        Self { ticks, is_logarithmic: true }
    }

    /// Abbreviates thousands if the longest label would not fit in the margin.
    fn format_tick(&self, tick: f64) -> String {
        let is_abbreviated = tick >= 1e3 && self.ticks.last() >= Some(&1e5);
        if is_abbreviated { format_number(tick / 1e3) + "k" } else { format_number(tick) }
    }

    /// Maps `value` to a coordinate from `start` to `end`, rounded to keep the markup short.
    fn locate_value(&self, value: f64, start: f64, end: f64) -> f64 {
        let (first, last) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let scale_value = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let fraction = (scale_value(value.clamp(first, last)) - scale_value(first))
            / (scale_value(last) - scale_value(first));
        ((start + fraction * (end - start)) * 10.0).round() / 10.0
    }
}

pub struct Chart {
    pub title: String,
    pub x_label: &'static str,
    pub y_label: &'static str,
    pub series: Vec<Series>,
    x_axis: Axis,
    y_axis: Axis,
    /// The height of the timeout band, in series.
    timeout_row_count: usize,
}

/// The coordinates of a chart's plot area.
struct Frame<'a> {
    x_axis: &'a Axis,
    y_axis: &'a Axis,
    right: f64,
    top: f64,
    bottom: f64,
}

impl Frame<'_> {
    fn locate_x(&self, x: f64) -> f64 {
        self.x_axis.locate_value(x, LEFT_MARGIN, self.right)
    }

    fn locate_y(&self, y: f64) -> f64 {
        self.y_axis.locate_value(y, self.bottom, self.top)
    }

    fn render_series(&self, series: &Series, timeout_y: f64) -> Markup {
        let locate_y = |y: f64| if y.is_finite() { self.locate_y(y) } else { timeout_y };
        let (mut line, mut crosses, mut last_cross_x) = (String::new(), String::new(), f64::NEG_INFINITY);
        let is_uncertain = |x: f64| series.uncertain_xs.contains(&x);
        for segment in series
            .points
            .split(|&(x, y)| !y.is_finite() || is_uncertain(x))
            .filter(|segment| !segment.is_empty())
        {
            let vertices = segment.iter().map(|&(x, y)| format!("{} {}", self.locate_x(x), self.locate_y(y)));
            line += &format!("M{}h0.1", Vec::from_iter(vertices).join("L"));
        }
        let timeouts =
            series.points.iter().filter(|point| series.stroke == Stroke::Primary && !point.1.is_finite());
        for x in timeouts.map(|point| self.locate_x(point.0)) {
            if x - last_cross_x >= CROSS_SPACING {
                crosses += &format!("M{x} {timeout_y}m-3 -3l6 6m0 -6l-6 6");
                last_cross_x = x;
            }
        }
        let bars = series.ranges.iter().filter(|(_, [low, high])| low < high).map(|&(x, [low, high])| {
            format!("M{} {}m-3 0h6m-3 0V{}m-3 0h6", self.locate_x(x), locate_y(low), locate_y(high))
        });
        let marked = series.points.iter().filter(|point| series.marked_xs.contains(&point.0));
        let squares = marked.map(|&(x, y)| format!("M{} {}m-5 -5h10v10h-10z", self.locate_x(x), locate_y(y)));
        let has_markers = series.stroke == Stroke::Primary && series.points.len() <= MAX_MARKER_COUNT;
        html! {
            (series.render_path(&line))
            path d=(String::from_iter(bars)) fill="none" stroke=(series.color) {}
            @if !series.marked_xs.is_empty() {
                path.marks d=(String::from_iter(squares)) fill="none" stroke=(series.color) stroke-width="0.8" {}
            }
            path.timeouts d=(crosses) fill="none" stroke=(series.color) stroke-width="1.7" {}
            @for &(x, y) in series.points.iter().filter(|&&(x, y)| y.is_finite() && (has_markers || is_uncertain(x))) {
                circle cx=(self.locate_x(x)) cy=(self.locate_y(y)) r="2.6" stroke=(series.color)
                    fill=(if is_uncertain(x) { "none" } else { series.color }) {
                    title { (series.label) " at " (format_number(x)) ": " (format_number(y)) }
                }
            }
        }
    }
}

fn count_timeout_rows(series: &[Series]) -> usize {
    let primary = series.iter().filter(|series| series.stroke == Stroke::Primary);
    primary.filter(|series| series.iter_values().any(f64::is_infinite)).count()
}

fn fit_axes<'a>(series: impl Iterator<Item = &'a Series> + Clone, origin: Origin) -> (Axis, Axis) {
    let x_values = series.clone().flat_map(|series| &series.points).map(|point| point.0);
    (Axis::fit_linear(0.0, x_values), Axis::fit(series.flat_map(Series::iter_values), origin))
}

impl Chart {
    pub fn new(
        title: impl Into<String>,
        x_label: &'static str,
        y_label: &'static str,
        series: Vec<Series>,
    ) -> Self {
        let (x_axis, y_axis) = fit_axes(series.iter(), Origin::Zero);
        let timeout_row_count = count_timeout_rows(&series);
        Self { title: title.into(), x_label, y_label, series, x_axis, y_axis, timeout_row_count }
    }

    /// Gives all `charts` the same axes, so that they can be compared by eye.
    pub fn share_axes(charts: &mut [Self], origin: Origin) {
        let axes = fit_axes(charts.iter().flat_map(|chart| &chart.series), origin);
        let row_count = charts.iter().map(|chart| chart.timeout_row_count).max().unwrap_or(0);
        for chart in charts {
            ((chart.x_axis, chart.y_axis), chart.timeout_row_count) = (axes.clone(), row_count);
        }
    }

    /// Returns the contents of an `svg` element of the given size, without the title and the legend.
    pub fn render_plot(&self, width: f64, height: f64) -> Markup {
        let band_height = self.timeout_row_count as f64 * TIMEOUT_ROW_HEIGHT + 6.0;
        let has_band = self.timeout_row_count > 0;
        let frame = Frame {
            x_axis: &self.x_axis,
            y_axis: &self.y_axis,
            right: width - RIGHT_MARGIN,
            top: TOP_MARGIN + if has_band { band_height + 8.0 } else { 0.0 },
            bottom: height - BOTTOM_MARGIN,
        };
        html! {
            g font-size="11.5" fill="currentColor" text-anchor="end" {
                text x="2" y="11" text-anchor="start" {
                    (self.y_label) @if self.y_axis.is_logarithmic { ", logarithmic" }
                }
                @if has_band {
                    rect x=(LEFT_MARGIN) y=(TOP_MARGIN) width=(frame.right - LEFT_MARGIN) height=(band_height)
                        opacity="0.09" {}
                    text x=(LEFT_MARGIN - 5.0) y=(TOP_MARGIN + band_height / 2.0 + 4.0) { "timeout" }
                }
                @for &tick in &self.y_axis.ticks {
                    @let y = frame.locate_y(tick);
                    path d={ "M" (LEFT_MARGIN) " " (y) "H" (frame.right) } stroke="currentColor" opacity="0.18" {}
                    text x=(LEFT_MARGIN - 5.0) y=(y) dy="4" { (self.y_axis.format_tick(tick)) }
                }
                g text-anchor="middle" {
                    @for &tick in &frame.x_axis.ticks {
                        text x=(frame.locate_x(tick)) y=(frame.bottom + 17.0) { (frame.x_axis.format_tick(tick)) }
                    }
                    text x=((LEFT_MARGIN + frame.right) / 2.0) y=(height - 5.0) { (self.x_label) }
                }
            }
            @for (index, series) in self.series.iter().enumerate().rev() {
                @let row_index = count_timeout_rows(&self.series[..index]);
                (frame.render_series(series, TOP_MARGIN + 8.0 + row_index as f64 * TIMEOUT_ROW_HEIGHT))
            }
        }
    }
}
